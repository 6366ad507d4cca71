# A name under a stroke, or in unseen shapes and cells, left without a question

    Findings: new
    Status: fixed
    Test: verify/office/run marker master_switched group_beside tiny highlight hide_all list_of
    Found by: a model testing the clients, at 9300dcf1

**How it showed.** Nine files from LibreOffice each brought a name to the desk. It was under a thick line, on a master whose objects were off, in a group beside the slide, in a cell with "Hide all", or in a cell's list of choices.

**Cause.** The search for hidden content lists the ways that it knows, and these were not among them.

**Fix.** A stroke of 2 mm counts as a cover. A master that no slide shows, such a cell, and tiny or blacked-out letters on slides are asked about. `Slide` alone now judges what lies beside a slide. Lists of choices are dropped, as Word's were. A recording that PowerPoint has trimmed is asked about too, by reading only.

**Cost.** A sheet's copy has no lists of choices. A list of ways can never be shown complete. The choices of a form's control in a document still go.
