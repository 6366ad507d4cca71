# An XML export was rewritten as a web page, and its numbers ran together

    Status: fixed
    Test: TextKindsTest
    Found by: a model testing b664abbb

**How it showed.** An export with the root `<table>` lost its tags and attributes, so that 4000 and 12 became 400012. It was marked as cleaned. A chat's log that began with `<a>` lost its speakers, and Russian text that began with «яс» was held back as a damaged recording.

**Cause.** Any of thirteen first tags made a file a web page, and cleaning drops the tags that it does not know. Two bytes made a file a recording.

**Fix.** Only a file that calls itself a page is one, and a page with an element that HTML lacks is held back. Other markup keeps its bytes, and awaits consent. A signature of two bytes counts only beside a control byte. [Which text is plain](../decisions/which-text-is-plain.md) has the rules.

**Cost.** A fragment of HTML is no longer cleaned.
