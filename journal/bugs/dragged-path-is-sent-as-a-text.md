# A file that is dragged onto the chat without `/file` has its path sent

    Findings: new
    Status: fixed
    Test: DraggedFileTest
    Found by: a model that wrote none of the chat, at 4856a077

The guide said that a file can be dragged onto the terminal. Done without `/file`, in a terminal that quotes paths or writes URLs, that sent `'/home/NAME/Board minutes.pdf'` as a text.
So the contact learnt the account's name and the file's, both of which `/file` keeps back, and got no file. A bare path was refused, but only because it begins as a command does.

**Fix.** In a terminal, a line that is only full paths in quotes, `file:` URLs or Windows' paths is refused. A script may still send one, since nobody drags onto a pipe.

**Not taken.** To send the file at once: a slip of the mouse would then send a document.
