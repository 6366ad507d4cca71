# A draft was lost if its page was left while it was being saved

    Findings: new
    Status: fixed
    Test: PagesIT

`PagesIT.aWholeConversation` was once cut off on a loaded machine, without a word. The last screenshot suggested the fetch after the second
unlock, or the restarted router. Both guesses were wrong. The browser's history showed that all four files had been saved, and that the
script was back in the inbox, where it waits for the mark "Draft".

Leaving the text box starts a request that saves the draft, and `composer.js` counted the draft as saved from that moment. So when the link
was followed, the page sent nothing more, and the browser dropped the request that was under way. The history cannot show that this is what
happened in that run, but a request that is held up for a second gives the same failure every time.

A link now waits until the draft is saved, as a form does, and asks if it cannot be. Drafts are sent one at a time, so that they stay in order. A page that is closed or loaded again repeats an
unanswered request as one that outlasts it. A browser allows that only for 64 kB, so a longer draft can still lose its last second then.

A sibling could leave the script at the same place: `desk.js` noted a new version before it had fetched the page, so after one failed request
the page stayed out of date until the next change. It now tries again.

The script plays both cases, and prints where it is every 55 seconds. No limit was changed.

**Attacked.** By reading only. `desk.js` still notes the new version if its request is answered with an error page, since `update` does not look at the status. The page is then out of date until the next change. I found no lost draft.
