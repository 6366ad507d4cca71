"""The words by which the judge knows what a person was told. The self-test checks that the programs still use them."""

TWO_COPIES = ("Sent. Two of the newsroom’s servers have confirmed it", "Sent. Two hosts have confirmed it")
ONE_COPY = ("Sent, but only one", "Sent. It is on two disks, not yet confirmed")
REPLY_KEPT = ("it has been kept, and will be sent whenever this desk fetches",)
NOT_SENT = ("Nothing was sent", "nothing was sent", "was not sent", "have refused yours", "refused the message")
READERS = ("only these people can open it: ",)
PROVISIONAL = ("That list of people could not be checked",)
UNCHECKED_ROSTER = ("cannot check that their list of journalists is up to date",)
ONE_ROSTER = ("Not all of the newsroom’s servers are answering",)
MAY_HAVE_ARRIVED = ("may have arrived",)
MAY_BE_MORE = ("there may be more",)
NOTHING_STORED = ("Nothing is stored under this phrase",)
TIP_COUNT = ("known to have reached the newsroom’s servers: ",)
STORED_COUNT = ("Still stored there, with any files: ",)
ERASED_HERE = ("erased from this computer",)
ERASED_ON_HOSTS = ("The hosts have erased it too",)
NOTHING_DELETED = ("so nothing was deleted",)
FILES_MISSING = ("Some files could not be fetched", "Some files have not been fetched")
FILES_DELETED = ("This reply’s files have been deleted",)
MAY_HAVE_LOST = ("may have lost messages and replies",)
NOTICE = ("Something may be waiting",)
REPLIES_HIDDEN = ("Some replies are not shown",)
NOT_A_READER = ("You are not in the newsroom’s roster", "Messages that this desk could not open")
WRONG_DATE = ("This computer’s date is",)
HOST_BEHIND = ("not caught up with the other hosts",)

# Nothing that a run does can make these true.
NEVER_TRUE = (
    "None of the newsroom’s journalists is ready",
    "something that the newsroom has not signed",
    "keys in your name that this copy of your desk did not publish",
    "has been out of date since",
    "A file has changed since it was attached",
)

# True during a fault, and to be gone after it.
PASSING_WARNINGS = (
    *MAY_BE_MORE,
    *FILES_MISSING,
    *ONE_ROSTER,
    *PROVISIONAL,
    *UNCHECKED_ROSTER,
    "A host has not caught up",
    "A reply is not yet on two hosts",
    "Not all hosts have confirmed a deletion",
    "Delete what you have dealt with",
)


def said(command, sentences):
    return any(sentence in command["out"] + command["err"] for sentence in sentences)
