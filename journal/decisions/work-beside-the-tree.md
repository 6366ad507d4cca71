# Work that is in the history, but not in the tree

**The problem.** Some work is too unfinished to ship, and too useful to lose. Each line below was merged with `git merge -s ours`, so its commits are kept and the tree has none of it.

To take one up, apply its difference from its base: `git diff --binary BASE TIP | git apply --3way`. A plain merge does nothing, since its commits count as merged.

| tip | base | what it is | why it is not in the tree |
| --- | --- | --- | --- |
| `957df6f3` | `3d0463f3` | The source's page in a browser's tab, with six model-translated languages, `web FILE`, `testnet up --web`, bridges for thousands of users, and `sdk/web`. Its own journal has the design and what is left, in `decisions/the-sources-web-page.md` | Sending with files stalled in Firefox in one run of four under load, for a reason that is not known. Nobody else has tried to make it leak or lie, and the whole check has not passed on it |
| `2b115830` | `1bcde5ab` | [A retry budget that success refills](one-admission.md), and a lane that is never taken to be faster than its line | It fails one case of `SteadyLoadTest`, and has not been searched or run on real processes |
| `ba5998e4` | `791a129a` | [Three more cuts of work under load](doing-less-on-full-cores.md) | One seed of `large-run` failed no message, but another failed 823 and broke promise 4 |
| `7aa6aa0e` | `ff2d10b5` | The switches with which the storm's changes and smaller pools were measured | It is only for measuring |
| `c8334b77` | `07e983e3` | The first version of `Load`, on which two real storms ran | The tree has a later one |

## For the changelog, when the page lands

- A source can write from a browser's tab. No real phone has run it.
- A source's pages and a newsroom's tips page have Spanish, French, Russian, Chinese, Arabic and Persian, model-translated. Run `newsroom page` again.
- A file that was sent although it could not be cleaned is marked "not cleaned".
- The wait before a call begins again if the program was stopped for 10 s.
- `bridge --max-users`, and a full bridge tells its users so.

Its changed tests have had no second reader: three browser scripts press `main summary`, and one expects the new mark.
