# An acknowledged answer comes again if another router uses its label in the same moment

    Findings: new
    Status: fixed
    Test: ReadingTest, RandomStoriesTest, MailSearchTest.storiesOfLabelsThatWereUsedAgain, MailHostsIT
    Found by: the model in verify/models/mail, and MailSearchTest (seed 424146), at eb07899f

**How it showed.** A program acknowledges an answer under a label that an earlier connection chose, while one host is silent. Within 6 s, a connection at another router gets an answer under the same label. The ack is confirmed, but its message comes again, under a label of the router's. Nothing is lost, and a program that uses each label once never sees it.

**Cause.** Two hosts cannot prove that the label had no other stream, so the ack is void if a use turns up that may be older. The other router has not seen the ack, and clocks may differ by 6 s, so its use may be older.

**Beside a liar** the opposite can happen, as in seed 640082. The liar hides the label's other use, so an old ack hides the start of a newer stream, whose rest is shown. The start comes once the third host is heard, so out of order.

**A refused ack can count,** as in seed 936152, with a liar and full disks. The ack is written, its router then learns of another use, and answers `bad_request`. A later listing of three hosts lacks that use, probably since its write had failed, and makes the ack final. The message was the one that the program had acknowledged, but the reply had said that nothing was erased.

**Fix.** All three came from acks that were written before it was certain what they meant. Now none is: such an ack needs all three hosts, and is refused with nothing written if one is silent. Each message has a `stream_id`, by which an ack needs only two. [The decision](../decisions/acks-only-when-certain.md) has the options that lost.
