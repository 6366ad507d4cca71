# A blacked-out or whitened name went without a question

    Findings: new
    Status: fixed
    Test: UnseenWordsTest
    Found by: a model testing cleaned files, at ca6302b1

**Causes and fixes.**

| what hid it | fix |
| --- | --- |
| Word's highlighter, unless it was exactly black on black | All sixteen are compared as colours |
| White in a table with any style, or in a frame | Only a style that has shading leaves the ground unknown. Behind a frame with no fill is the page |
| A cell's format that prints stars or words in place of its value | Asked about |
| A conditional format in the colour of its ground; a row or column of a millimetre | Asked about |
| A list's unchosen entries, and a field's default | Dropped. Those of an OpenDocument form are asked about, since a list may show them all |

**Cost.** A white title in a frame over a picture gets a question, and so does a rule that whitens zeros.
