# A paste that chose a recipient in its second line went to the last choice

    Findings: new
    Status: fixed
    Test: ChatTest.aPasteThatChoosesInALaterLineIsNotSentToTheLastChoice
    Found by: a model reviewing changes that it had not written, on the way to 3fd9f7bd

A terminal gives the chat a paste as one text. [The earlier fix](chat-sends-to-the-wrong-people.md) looked only at its first line.
So the guide's own steps (`/rename`, `/to`, and the answer), pasted together, gave a source's name and the answer to whoever had been chosen before.

**Fix.** A paste is refused if any of its lines chooses a recipient. A paste with other commands is still a text, as `ChatIT` requires.
