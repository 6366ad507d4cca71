# After a mistyped invitation the page forgot the bridge, and connected directly

    Status: fixed
    Test: PagesTest, BridgeChoiceTest, PagesIT

**Cause.** The invitation was parsed, and threw, before the card was kept.

**Fix.** `BridgeChoice` keeps the cards before anything can fail, and as they are pasted. Only a page that has shown them can take them away.

**Others of its kind,** found by reading:

| how the choice was lost | now |
| --- | --- |
| An older tab posted its empty field, or the page was reloaded | The cards stay |
| A card was given with a mistake, and an earlier direct router or planned visit went on | Continue first ends both |
| An older tab gave a card once a conversation was open, and was shown that conversation | It says that the bridge is not being used |
| Pasted cards replaced `--bridge`'s file, and with it the proxy, which may be Tor | The proxy stays, unless another is pasted |
| `desk restore` and `desk repair-passphrase` took `--bridge`, and did not store it | They refuse it |
