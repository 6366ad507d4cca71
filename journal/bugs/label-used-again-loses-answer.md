# A label that is used again loses its answer

    Findings: new
    Status: fixed
    Test: LabelUsedAgainTest
    Found by: a model testing b664abbb

**How it showed.** A reader stayed connected, and used a label again after 32,768 other streams had ended, as a counter of 16 bits does. The answer was `stored` or `held`, was never shown, and was erased.

**Cause.** A stream's id was a hash of its connection and its label, so the first stream's ack covered the second. Only the connection's bounded set of ended labels forbade that.

**Cure.** A stream's asker now has a number that no other stream of its connection has. The parcel's layout is the same, since both fields were only ever compared and hashed.

The same mistake was in two more places:

- `Labels`, another bounded cache, decided which stream a label meant. Once it had forgotten one, a late ack under the label covered the next stream. The connection's `Progress`, which forgets nothing, now keeps each label to the first stream that was shown under it.
- `Intake` gathered a batch by label, so two such streams in one batch became one parcel.

**What it costs.** A row in the connection's index for each label that has had an answer. The second stream of a label comes under its `stream_id`, with the label in `answers`.
