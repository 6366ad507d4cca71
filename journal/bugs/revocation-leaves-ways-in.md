# A revoked reader kept three ways into a private site

    Findings: K47, C11, C12
    Status: fixed
    Test: InvitedReadersTest, ReaderFileTest
    Found by: a model reading the documents and the journal, at bac96f4a

The guide promised that a revoked reader's connections end, and that no export brings one back. Notes elsewhere took both back.

| way in | cause | fix |
| --- | --- | --- |
| A stream that the site opened | Only accepted streams know their reader | A revocation ends every stream that the site opened, but those to an address from which a remaining reader has one open. Ending only those to the revoked reader's known addresses lost: he can ask to be called at any |
| A second machine's invitation for the same name | Secrets were revoked, and the first machine did not know this one | Each revocation of a name adds a numbered mark. An invitation ends when its list learns of a mark that it lacked. A name can still be invited again |
| An old export or backup, in place of a lost list | The list was the only record of revocations | They are also kept in `NAME.revoked` |

The list's format is unchanged, since marks are stored among the revoked secrets. A revocation by an earlier release has no mark, and gets its second copy at the next change.

**Cost.** A private address's own calls to third parties fail, explicitly, at a revocation. Whoever reads the disk can confirm a guess of a revoked name. A machine that invites a name again, before it has heard of all that name's revocations, must invite it once more.

**Limit.** A machine that has lost its whole folder has only what it is given. [A revoked reader still sees uptime](revoked-reader-sees-uptime.md).
