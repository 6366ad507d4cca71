# Cleaning a web page uncovered a blacked-out name, and a drawing kept one under a box

    Findings: new
    Status: fixed
    Test: UnseenWordsTest
    Found by: a model testing cleaned files, at ca6302b1

**Cause.** Colours were compared as text, and only within one rule. `bgcolor` counted only beside `color`. Nothing looked at a drawing's shapes.

**Fix.** Each rule is matched to its elements, and a page is held back if any colour that an element's words may have blends with any ground that they may have. In a drawing, whatever is painted after words or a picture is asked about, as are clipped pictures and words in the colour of their ground.

**Cost.** Most diagrams and plots in SVG now get a question, since nothing is laid out.
