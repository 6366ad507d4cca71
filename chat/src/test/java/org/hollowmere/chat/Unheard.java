package org.hollowmere.chat;

/** For tests that read a sender's outcomes from its outbox. */
final class Unheard implements Sender.Listener {
    @Override
    public void onFailed(Contact person, String why) {}
}
