# Choosing a language emptied the form

    Status: fixed
    Test: web/check pages

**Found by** a model testing b664abbb, in Chromium.

**How it showed.** A typed invitation or phrase was gone after a change of language.

**Cause.** The menu is a form of its own, and the page comes anew.

**Cure.** The page's script adds those two fields to that form, and the program keeps them. With scripts off they are still lost.
