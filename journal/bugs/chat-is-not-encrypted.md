# The chat's history was not encrypted

    Status: fixed
    Test: EncryptedChatTest, ChatIT

**How it showed.** `grep` found messages in `chat.db`.

**Fix.** [It is under a passphrase](../decisions/encrypting-the-chat.md), and an old file is converted when it is first opened.
