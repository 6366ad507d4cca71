# An open behind a deletion was not told in time that the hosts are down

    Findings: new
    Status: fixed
    Test: MailboxStoriesTest.orIsToldInTimeThatTheHostsAreDown
    Found by: a model testing the fixes to stored mail, at 95454d0f

With two hosts down, [its new wait](refused-delete-hides-mail.md) ended in `not_ready` after 55 s. It now shares the deletion's failure within 40 s.
