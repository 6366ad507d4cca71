package org.hollowmere.chat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.hollowmere.attachment.LocalFile;
import org.hollowmere.attachment.SavedFiles;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.text.Problem;
import org.hollowmere.text.Text;
import org.jspecify.annotations.Nullable;

/** Carries out a typed line: a command, or a text for the chosen person or group. */
final class Commands {
    static final String HELP = """
            /card [NAME]            Show your card, which lets others write to you, or a contact's.
            /add NAME CARD|FILE     Put someone in your address book.
            /to NAME|#GROUP         Choose to whom the lines that you type will go.
            /file PATH              Send them a file.
            /history [COUNT]        Show the last messages with them, and the state of yours.
            /save NUMBER [FOLDER]   Save a message's file.
            /delete NUMBER          Erase a message here, and stop sending it.
            /contacts               List people and groups.
            /rename OLD NEW         Change a name. Only you see people's names.
            /group #GROUP NAME...   Found a group, or say anew who is in one of yours.
            /leave #GROUP           Leave a group.
            /block NAME|#GROUP      Discard what comes from them, until /unblock.
            /forget NAME|#GROUP     Erase a contact, and your messages with them.
            /now                    Send now. This wakes a sleeping router, which shows that you are there.
            /quit                   What is not yet stored is sent the next time.
            Begin a text that starts with a slash with two.""";

    private static final Pattern SPACES = Pattern.compile("(?U)\\s+");
    private static final Pattern UNSEEN_START = Pattern.compile("(?U)^[\\s\\p{Cf}]+");
    private static final Set<String> VERBS = Pattern.compile("/[a-z]+")
            .matcher(HELP)
            .results()
            .map(MatchResult::group)
            .collect(Collectors.toSet());
    private static final Set<String> CHOOSING = Set.of("/add", "/to", "/group");
    private static final int LONGEST_CARD_FILE = 64 << 10;
    private static final int USUAL_HISTORY = 20;

    /** What the rest of the chat does for commands. */
    interface Actions {
        void sendNow() throws IOException;

        /** Takes back from the router what it has not sent of messages that have been erased. */
        void onErased() throws IOException;

        void onBlocked() throws IOException;

        void quit() throws IOException, Problem;
    }

    private final ChatFile file;
    private final Screen screen;
    private final Chat.FilePreparer files;
    private final Actions actions;
    private final Composer composer;
    private final Transcript transcript;
    private @Nullable Contact chosen;

    Commands(ChatFile file, Screen screen, Chat.FilePreparer files, Actions actions) {
        this.file = file;
        this.screen = screen;
        this.files = files;
        this.actions = actions;
        composer = new Composer(file);
        transcript = new Transcript(file);
    }

    void execute(String line) throws IOException, Problem {
        if (line.isBlank()) return;
        if (screen.speaksJson()) obey(JsonOrder.parse(line));
        else executeTyped(line);
    }

    private void obey(JsonOrder order) throws IOException, Problem {
        switch (order) {
            case JsonOrder.Ack(long message) -> file.history.acknowledge(message);
            case JsonOrder.Say(String to, String text) -> {
                choose(to);
                say(text);
            }
            case JsonOrder.Command(String to, String line) -> {
                setChosen(to == null ? null : contact(to));
                carryOut(line);
            }
        }
    }

    private void executeTyped(String line) throws IOException, Problem {
        // A command that is taken for a text goes to the chosen person, and so do the lines that were meant for
        // another.
        String visible = visiblePartOf(line);
        boolean isOneLine = !visible.contains("\n");
        String verb = verbOf(visible);
        boolean isCommand = isOneLine ? line.startsWith("/") || VERBS.contains(verb) : choosesInAnyLine(line);
        if (line.startsWith("//")) {
            say(isOneLine || CHOOSING.contains(verbOf(line.substring(1))) ? line.substring(1) : line);
        } else if (screen.isInteractive() && TypedPath.looksDragged(visible)) {
            throw new Problem(
                    "That is a file's path, which may have your name in it, so nothing was sent.",
                    "Put /file before it to send the file. To send the path, add a word to it.");
        } else if (!isCommand) {
            say(line);
        } else if (isOneLine || verb.equals("/add")) { // A card may be wrapped.
            carryOut(visible);
        } else {
            setChosen(null);
            throw new Problem(
                    "One of those lines chooses a recipient, so nothing was sent.",
                    "Type that command by itself. If it is part of the text, give it a second slash.");
        }
    }

    private static boolean choosesInAnyLine(String pasted) {
        return pasted.lines().anyMatch(line -> CHOOSING.contains(verbOf(visiblePartOf(line))));
    }

    private static String visiblePartOf(String line) {
        return UNSEEN_START.matcher(line).replaceFirst("").stripTrailing();
    }

    private static String verbOf(String line) {
        return Words.of(line).first.toLowerCase(Locale.ROOT);
    }

    private void carryOut(String line) throws IOException, Problem {
        Words command = Words.of(line);
        String rest = command.rest;
        Words arguments = Words.of(rest);
        String verb = verbOf(line);
        // If these fail, the next line must not go to whoever was chosen before.
        if (CHOOSING.contains(verb)) setChosen(null);
        switch (verb) {
            case "/card" ->
                screen.show(
                        (rest.isEmpty() ? file.book.ownCard().orElseThrow() : Composer.cardOf(contact(rest))).drop());
            case "/add" -> add(arguments.first, arguments.rest);
            case "/to" -> choose(rest);
            case "/file" -> attach(chosen(), TypedPath.parse(rest));
            case "/history" -> {
                for (History.Message message :
                        file.history.last(chosen(), rest.isEmpty() ? USUAL_HISTORY : number(rest)))
                    screen.show(screen.layOut(transcript.describe(message)), transcript.event("history", message));
            }
            case "/save" -> save(message(arguments.first), TypedPath.parse(arguments.rest));
            case "/delete" -> delete(message(rest));
            case "/contacts" -> {
                for (Contact contact : file.book.all()) screen.show(transcript.describe(contact));
            }
            case "/rename" -> rename(contact(arguments.first), arguments.rest);
            case "/group" -> setMembers(arguments.first, arguments.rest);
            case "/leave" -> leave(contact(rest));
            case "/block" -> setBlocked(contact(rest), true);
            case "/unblock" -> setBlocked(contact(rest), false);
            case "/forget" -> forget(contact(rest));
            case "/now" -> actions.sendNow();
            case "/quit" -> actions.quit();
            case "/help" -> screen.show(HELP);
            default -> {
                setChosen(null);
                throw new Problem("There is no such command, and nothing was sent.", "/help lists them.");
            }
        }
    }

    void choose(String name) throws IOException, Problem {
        setChosen(contact(name));
    }

    void say(String text) throws IOException, Problem {
        composer.text(chosen(), text);
    }

    private void setChosen(@Nullable Contact contact) {
        chosen = contact;
        screen.setPrompt(contact == null ? "" : contact.name());
    }

    private Contact chosen() throws IOException, Problem {
        if (chosen == null) throw new Problem("Nobody is chosen, so nothing was done.", "Choose with /to NAME.");
        return file.book.get(chosen.id());
    }

    private void add(String name, String cardOrFile) throws IOException, Problem {
        Card card = card(cardOrFile);
        if (card.address().equals(file.book.ownCard().orElseThrow().address()))
            throw new Problem("That is your own card.", "Ask for theirs, which /card shows them.");
        String free = freeName(name, card.address(), false);
        // Whoever passes off a contact's card as their own must not get that contact's words shown under their name.
        Optional<Contact> known = file.book
                .withKey(card.address())
                .filter(it -> !AddressBook.isUnnamed(it) && !it.name().equals(free));
        if (known.isPresent())
            throw new Problem(
                    "That is the card of " + known.get().name() + ".", "If you mean the same person, use /rename.");
        file.book.add(free, card);
        choose(name);
        screen.show(transcript.describe(chosen()));
    }

    private void rename(Contact contact, String name) throws IOException, Problem {
        Contact renamed = file.book.rename(contact, freeName(name, contact.key(), contact.isGroup()));
        if (chosen != null && chosen.id() == renamed.id()) setChosen(renamed);
        screen.show(transcript.describe(renamed));
    }

    private void setMembers(String name, String names) throws IOException, Problem {
        String group = validName(name, true);
        var members = new LinkedHashSet<Contact>();
        for (String member : SPACES.split(names.replace(',', ' ').strip(), -1)) members.add(contact(member));
        composer.setMembers(group, members);
        choose(group);
        screen.show(transcript.describe(chosen()));
    }

    private void leave(Contact group) throws IOException, Problem {
        if (!group.isGroup())
            throw new Problem(group.name() + " is not a group.", "To hear no more from them, use /block.");
        composer.leave(group);
        screen.show("You have left " + group.name() + ".");
    }

    private void setBlocked(Contact contact, boolean blocked) throws IOException, Problem {
        file.book.setBlocked(contact, blocked);
        if (blocked) actions.onBlocked();
        screen.show(transcript.describe(file.book.get(contact.id())));
    }

    private void forget(Contact contact) throws IOException, Problem {
        if (!file.groups.members(contact).isEmpty())
            throw new Problem(
                    "You are still in " + contact.name() + ".", "/leave it first, and wait until that is stored.");
        List<History.Message> untold = file.history.unconfirmedChanges(contact);
        if (!untold.isEmpty())
            throw new Problem(
                    "Not every member of " + contact.name() + " has been told of your change, so nothing was erased.",
                    "Wait until [%1$d] is stored, or give that up with /delete %1$d."
                            .formatted(untold.getFirst().id()));
        if (file.unchecked.of(contact).isPresent())
            throw new Problem(
                    "Your mail may yet name a member of " + contact.name()
                            + " who must be told, so nothing was erased.",
                    "Try again once it has been read, or give that up with /delete %d."
                            .formatted(file.unchecked.of(contact).get()));
        new Eraser(file).eraseAll(contact);
        file.database.transaction(() -> {
            file.receipts.forget(contact);
            file.groups.forget(contact);
            file.losses.forget(contact);
            file.book.forget(contact, file.mentions.need(contact));
            file.mentions.markDue();
        });
        file.mentions.eraseUnknownIfDue();
        if (chosen != null && chosen.id() == contact.id()) setChosen(null);
        actions.onErased();
        String rest = file.book
                .withKey(contact.key())
                .map(it -> " Their address stays, as " + it.name()
                        + (it.blocked() ? ", who is blocked." : ", for a group's sake."))
                .orElse("");
        screen.show("Erased " + contact.name() + ", and your messages with them." + rest);
    }

    private void delete(History.Message message) throws IOException, Problem {
        boolean wasUntold = file.history
                .unconfirmedChanges(file.book.get(message.contact()))
                .contains(message);
        new Eraser(file).erase(message);
        actions.onErased();
        screen.show("Erased [" + message.id() + "] here. A copy that has left cannot be called back.");
        if (wasUntold)
            screen.show(
                    "The change stands here, but members who have not had it will write to the same people as before.");
    }

    private void attach(Contact to, Path path) throws IOException, Problem {
        Composer.checkLength(LocalFile.of(path).length());
        try {
            composer.attach(to, files.prepare(path));
        } finally {
            files.release();
        }
    }

    private void save(History.Message message, Path folder) throws Problem {
        if (message.kind() != Post.Kind.FILE || !message.whole())
            throw new Problem("Message " + message.id() + " has no whole file.", "/history shows what has come.");
        try {
            Path draft = SavedFiles.newDraft(folder);
            try {
                for (int part = 0; part < message.parts(); part++)
                    Files.write(draft, file.history.part(message, part), StandardOpenOption.APPEND);
                screen.show("Saved " + SavedFiles.save(draft, folder.resolve(Transcript.fileName(message))));
            } finally {
                Files.deleteIfExists(draft);
            }
        } catch (IOException e) {
            throw Problem.cannot("save it in " + folder, e, "Name another folder.");
        }
    }

    private Contact contact(String name) throws IOException, Problem {
        String what =
                name.isEmpty() ? "A name is missing." : "You have no contact called " + Text.firstLine(name, 40) + ".";
        return file.book.named(name).orElseThrow(() -> new Problem(what, "/contacts lists them."));
    }

    private History.Message message(String number) throws IOException, Problem {
        return file.history
                .get(number(number.replaceAll("[\\[\\]]", "")))
                .orElseThrow(() -> new Problem("There is no such message.", "/history shows their numbers."));
    }

    private String freeName(String typed, String key, boolean ofGroup) throws IOException, Problem {
        String name = validName(typed, ofGroup);
        if (file.book.named(name).filter(other -> !other.key().equals(key)).isPresent())
            throw new Problem("You have another contact called " + name + ".", "Choose another name, or /rename them.");
        return name;
    }

    private static String validName(String typed, boolean ofGroup) throws Problem {
        return AddressBook.validName(typed, ofGroup)
                .orElseThrow(() -> new Problem(
                        "That cannot be a " + (ofGroup ? "group's" : "person's") + " name.",
                        "Use one word of up to 32 letters, digits, dots and dashes. A group's begins with #."));
    }

    private static long number(String text) throws Problem {
        if (text.matches("[0-9]{1,18}")) return Long.parseLong(text);
        throw new Problem("That needs a number.", "/help shows where.");
    }

    private static Card card(String cardOrFile) throws Problem {
        String hint = "Type /add, a name, and then what /card shows them, or a file that has it.";
        try {
            if (cardOrFile.matches("(?is)|.*(drop:.*|\\.hollow)"))
                return Card.parse(cardOrFile.replace(Screen.MARGIN.strip(), "")); // It may be copied from a message.
            try (var in = Files.newInputStream(TypedPath.parse(cardOrFile))) {
                return Card.parse(new String(in.readNBytes(LONGEST_CARD_FILE), StandardCharsets.ISO_8859_1));
            }
        } catch (IOException e) {
            throw Problem.cannot("read that card", e, hint);
        } catch (Malformed e) {
            throw new Problem("That is not a card: " + e.getMessage() + ".", hint);
        }
    }

    private record Words(String first, String rest) {
        static Words of(String text) {
            String[] halves = SPACES.split(text.strip(), 2);
            return new Words(halves[0], halves.length > 1 ? halves[1] : "");
        }
    }
}
