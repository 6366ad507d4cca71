# Where a second newcomer would make three changes

2027-01-10. A model that had not seen the code read only the README and the architecture, chose three changes, and wrote down where each belongs before it looked.

| change | its guess | the place | |
| --- | --- | --- | --- |
| how often a desk checks for mail | `newsroom.journalist.JournalistSession` | the same | right |
| the largest group of the chat | `chat.Group` | `chat.MemberList` | the right package, whose `Groups` leads there |
| how wide a subnet is | `core.tunnel.path.PathSelector` | `core.wire.Internet` | the right module, and one call away |

The architecture now has a row for each of the last two.
