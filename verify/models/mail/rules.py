"""The safeguards that a search can take away, each of which must then make it fail."""

from __future__ import annotations

import collections

MUTATIONS = {
    "NO_PICK": "keyed mail is shown before its pick is on two hosts",
    "NO_BALLOT_CHECK": "a pick counts although a host has a higher ballot",
    "NO_ADOPT": "a reader ignores earlier picks",
    "PICK_FORGETS": "a pick that replaces another leaves out the keys that seem acknowledged",
    "NO_SKIP": "a reader goes past a repeat without recording that",
    "NO_GAP_SKIP": "a reader goes past an expired letter without recording that",
    "SKIP_REJOINS": "a skipped copy may be shown in its stream again",
    "NO_WAIT_FOR_PICK": "a reader does not wait for the picked copy",
    "GIVE_UP_IN_ANY_ORDER": "a reader gives up waiting for a copy that is stored, before one that is gone",
    "NO_WRITE_BACK": "a letter is shown from one host, though a second has room",
    "NO_PREDECESSOR": "a letter is shown though its predecessor is missing",
    "ACK_NEEDS_LETTER": "an ack that finds no letter writes nothing",
    "NO_WAIT_BEHIND_ACK": "a letter does not wait for an earlier repeat of unread mail, if an ack has passed that",
    "NO_WAIT_FOR_EARLIER_COPY": "with no pick, a copy is shown although an earlier one waits for its turn",
    "ACK_REACHES_LATER_MAIL": "the ack of a message that is not found reaches letters of any time",
    "ACK_DOES_NOT_SEEK": "the ack of a message that has not been met reaches only old letters",
    "UNFOUND_ON_TWO": "two hosts' word confirms the ack of a message that is not found",
    "ERASE_ON_TWO": "two hosts' word settles a passing ack",
    "OWN_ACK_IS_SURE": "a passing ack is sure whenever this connection has shown the message",
    "ERASE_BEFORE_DONE": "a letter is erased before its keys are on two hosts",
    "ERASE_OUT_OF_ORDER": "a letter of repeats is erased though mail before it is unacknowledged",
    "TWO_HOSTS_ONLY": "a reader never asks the third host",
    "FLOOR_ON_TWO": "two hosts' word raises the floor",
    "FACTS_GO_WITH_MAIL": "the floor erases facts as early as letters",
    "ERASE_ANY_PICK": "a pick is erased though its keys are not done",
    "PICKS_GO_WITHOUT_BALLOT": "picks are erased without outbidding the readers",
    "NO_RESERVE": "full hosts refuse facts",
    "MOVE_SHOWS_AT_ONCE": "moved letters are shown before their move has ended",
    "MOVE_THAWS": "the file is used again after an unconfirmed end of its move",
    "MOVE_ENDS_LATE": "hosts admit the end of a move days after its letters",
    "NO_LABEL_FACT": "a reader's label is not recorded",
    "JOIN_ON_TWO": "labels are erased once their joined record is on two hosts",
    "STALE_LABEL": "a carried ack of a reader's label does not read first",
    "LABEL_ON_TWO": "two hosts' word settles an ack under a label that another connection chose",
    "RENAME_IN_DEADLOCK": "where picks wait for each other, a repeat is shown alone",
    "NEW_NAME_ALONE": "a copy that is shown alone does not keep the name of the earlier pick",
}


mutation: str | None = None

# What the stories so far have come across.
stats: collections.Counter[str] = collections.Counter()
