# Tests that changed with the safer defaults

| test | change | why |
| --- | --- | --- |
| `CommandsIT`, the question at a terminal | adds `--no-send-unchecked` | `--testnet` now consents. The option takes that back, so the same question is asked |
| `newsroom_pages.py`, `read_reply` | opens the question before it presses Delete | A reply is deleted only after a question |
| `ConversationSite` (a fixture) | owns the unsent message, and passes on the page's state | The draft outlasts a change of phrase |
| `verify/newsroom`, `verify/promises/newsroom` | a source that does not consent passes `--no-send-unchecked`; one with neither option counts as consenting | `--testnet` now consents. Those sources now also refuse to send under a list that only one host has shown, as a real one does, so fewer of their tips are sent during faults. No rule changed |
| `LocalPortsTest`, `SpliceTest`, `MailboxesTest`, `PageTest`, and the fixture `Bench` | pass new arguments | `listen`, `AppSettings`, `RouterStatus` and `Forwarder` have them. No assertion changed |
| the fixture `Machine` | a hidden server has the limit of four tunnels for each address | It is the daemon's default |
