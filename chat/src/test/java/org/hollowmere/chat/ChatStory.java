package org.hollowmere.chat;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import org.hollowmere.chat.SimulatedChat.Letter;

/**
 * Four people who type at random while their mail is delayed, reordered, repeated and lost, judged by docs/guides/chat.md.
 * Dan moves between two machines.
 */
final class ChatStory implements Closeable {
    private static final int STEPS = 160;

    private static final class User {
        final String name;
        final List<SimulatedChat> machines = new ArrayList<>();
        /** The ids of posts that were shown whole. */
        final Set<String> read = new HashSet<>();
        /** Those that they blocked, or erased unfinished. */
        final Set<String> refused = new HashSet<>();

        User(String name) {
            this.name = name;
        }

        SimulatedChat chat() {
            return machines.getFirst();
        }

        String address() {
            return chat().card.address();
        }
    }

    private static final class Group {
        final User founder;
        final String key;
        final Set<String> lastNamed = new HashSet<>();
        final Set<String> leftSinceNamed = new HashSet<>();
        final Set<String> everLeft = new HashSet<>();
        /** The founder's message that added each anew, until they are shown it. To leave before that does not decline it. */
        final Map<String, Long> unreadInvitations = new HashMap<>();
        /** Who blocked an invitation, and so may not know that they are in it. */
        final Set<String> deaf = new HashSet<>();

        Group(User founder, String key) {
            this.founder = founder;
            this.key = key;
        }
    }

    /** {@code series} changes when its writer forgets a contact, and with that the order of what went before. */
    private record Written(SimulatedChat by, History.Message message, List<User> readers, int series) {}

    final List<String> log = new ArrayList<>();
    private final Path folder;
    private final SplittableRandom random;
    private final List<User> users = new ArrayList<>();
    private final List<Group> groups = new ArrayList<>();
    private final Map<String, Written> written = new LinkedHashMap<>();
    private final Map<SimulatedChat, Integer> forgettings = new HashMap<>();
    private final Set<List<Object>> showings = new HashSet<>();

    ChatStory(Path folder, long seed) throws Exception {
        this.folder = folder;
        random = new SplittableRandom(seed);
        var drops = new HashMap<String, List<Letter>>();
        for (String name : List.of("ada", "ben", "cem", "dan")) {
            var user = new User(name);
            users.add(user);
            for (int i = name.equals("dan") ? 2 : 1; i > 0; i--)
                user.machines.add(new SimulatedChat(folder.resolve(name + i), FakeDrops.cardOf(name), drops));
        }
        for (User user : users) {
            for (SimulatedChat machine : user.machines) {
                for (User other : others(user)) machine.file.book.add(other.name, other.chat().card);
            }
        }
    }

    void play() throws Exception {
        int typing = random.nextInt(10, 45);
        for (int step = 0; step < STEPS; step++) {
            User user = pick(users);
            if (random.nextInt(100) < typing) type(user);
            else carry(user);
        }
        checkReceipts();
        deliverAll();
        checkReceipts();
        checkNothingIsLost();
        for (User user : users) checkOrder(user);
        for (Group group : groups) checkMembers(group);
    }

    private void type(User user) throws IOException {
        ChatFile file = user.chat().file;
        Contact contact = pick(file.book.all());
        switch (random.nextInt(14)) {
            case 0, 1, 2, 3, 4 -> write(user, contact);
            case 5, 6, 7 -> setMembers(users.get(random.nextInt(5) / 4));
            case 8, 9, 10 -> {
                if (!groups.isEmpty()) leave(user, pick(groups));
            }
            case 11 -> {
                if (!contact.blocked()) refuseUnfinished(user);
                enter(user, (contact.blocked() ? "/unblock " : "/block ") + contact.name());
            }
            case 12 -> {
                List<History.Message> last = file.history.last(contact, 3).stream()
                        .filter(it -> it.sender() != History.SELF || written.containsKey(it.post()))
                        .toList();
                if (last.isEmpty()) return;
                History.Message message = pick(last);
                user.refused.add(message.post());
                enter(user, "/delete " + message.id());
            }
            default -> forget(user, contact);
        }
    }

    private void write(User user, Contact to) throws IOException {
        String line = "m" + written.size();
        if (random.nextInt(4) == 0)
            line = "/file " + Files.write(folder.resolve(line), new byte[2 * Post.PART_BYTES + 1]);
        if (!enter(user, "/to " + to.name(), line)) return;
        ChatFile file = user.chat().file;
        History.Message message = file.history.get(file.outbox.lastMessage()).orElseThrow();
        var readers = new ArrayList<User>();
        for (Outbox.Delivery delivery : file.outbox.of(message)) readers.add(userOf(file.book.get(delivery.person())));
        written.put(
                message.post(), new Written(user.chat(), message, readers, forgettings.getOrDefault(user.chat(), 0)));
    }

    private void setMembers(User founder) throws IOException {
        List<String> names = others(founder).stream()
                .filter(_ -> random.nextInt(4) > 0)
                .map(it -> it.name)
                .toList();
        ChatFile file = founder.chat().file;
        Optional<Contact> known = file.book.named("#of-" + founder.name);
        List<Contact> before = known.isPresent() ? file.book.listedIn(known.get()) : List.of();
        if (!enter(founder, "/group #of-" + founder.name + " " + String.join(" ", names))) return;
        String key = file.book.named("#of-" + founder.name).orElseThrow().key();
        if (groupOf(key).isEmpty()) groups.add(new Group(founder, key));
        Group group = groupOf(key).orElseThrow();
        for (String name : names) {
            if (before.stream().noneMatch(it -> it.name().equals(name)))
                group.unreadInvitations.put(name, file.outbox.lastMessage());
        }
        group.lastNamed.clear();
        group.lastNamed.addAll(names);
        group.lastNamed.add(founder.name);
        group.leftSinceNamed.clear();
    }

    private void leave(User user, Group group) throws IOException {
        Optional<Contact> known = user.chat().file.book.withKey(group.key);
        if (known.isEmpty() || !enter(user, "/leave " + known.get().name())) return;
        group.everLeft.add(user.name);
        if (user.machines.size() == 1 && !group.unreadInvitations.containsKey(user.name))
            group.leftSinceNamed.add(user.name);
    }

    private void forget(User user, Contact contact) throws IOException {
        // A founder who has erased a group can tell nobody anything more about it.
        if (Contact.isFounder(user.address(), contact.key())) return;
        refuseUnfinished(user);
        if (!enter(user, "/forget " + contact.name()) || contact.isGroup()) return;
        forgettings.merge(user.chat(), 1, Integer::sum);
        user.chat().file.book.add(contact.name(), userOf(contact).chat().card);
    }

    private static void refuseUnfinished(User user) throws IOException {
        user.refused.addAll(
                user.chat().file.database.query("SELECT post FROM message WHERE NOT whole", row -> row.getString(1)));
    }

    private boolean enter(User user, String... lines) throws IOException {
        boolean worked = user.chat().type(lines);
        if (worked) log.add(user.name + " types " + List.of(lines));
        return worked;
    }

    private void carry(User user) throws Exception {
        SimulatedChat chat = user.chat();
        int choice = random.nextInt(12);
        if (choice == 0) {
            log.add(user.name + " restarts");
            user.machines.add(user.machines.removeFirst());
            user.chat().restart();
        } else if (choice < 6) {
            chat.runTimers();
            for (int i = random.nextInt(8); i > 0 && !chat.accepted.isEmpty(); i--)
                chat.settle(firstOfAStream(chat.accepted), random.nextInt(10) > 0, random.nextInt(8) > 0);
        } else {
            for (int i = random.nextInt(4); i > 0 && !chat.unfetched().isEmpty(); i--)
                fetch(user, random.nextInt(4) > 0);
            chat.checkChangesIfAllIsRead();
        }
    }

    private void fetch(User user, boolean acksArrive) throws IOException {
        SimulatedChat chat = user.chat();
        Letter letter = firstOfAStream(chat.unfetched());
        Post post = Post.of(letter.message());
        Contact sender = chat.file.book.withKey(letter.message().from()).orElseThrow();
        log.add("%s fetches %s %d from %s".formatted(user.name, post.kind(), post.number() % 1000, sender.name()));
        if (sender.blocked()
                || chat.file.book.withKey(post.group()).filter(Contact::blocked).isPresent()) {
            user.refused.add(post.id());
            if (post.kind() == Post.Kind.MEMBERS && viewOf(user, post.group()).isEmpty())
                groupOf(post.group()).orElseThrow().deaf.add(user.name);
        }
        for (History.Message shown : chat.fetch(letter, acksArrive)) {
            if (!shown.whole()) continue;
            assertThat(showings.add(List.of(chat, shown.post())))
                    .as("%s is shown once", shown)
                    .isTrue();
            user.read.add(shown.post());
            if (shown.kind() != Post.Kind.MEMBERS) continue;
            Group group = groupOf(shown.group()).orElseThrow();
            long id = group.founder
                    .chat()
                    .file
                    .history
                    .find(History.SELF, shown.post())
                    .orElseThrow()
                    .id();
            if (id >= group.unreadInvitations.getOrDefault(user.name, 0L)) group.unreadInvitations.remove(user.name);
        }
    }

    private void deliverAll() throws Exception {
        log.add("the faults end");
        for (User user : users) {
            for (SimulatedChat machine : user.machines) machine.restart();
            // What was written on the other machine, such as a leaving, is sent only when that runs.
            for (SimulatedChat idle : user.machines.subList(1, user.machines.size())) {
                while (!idle.accepted.isEmpty()) idle.settle(idle.accepted.getFirst(), true, true);
            }
        }
        while (users.stream()
                .anyMatch(it ->
                        !it.chat().accepted.isEmpty() || !it.chat().unfetched().isEmpty())) {
            User user = pick(users);
            if (!user.chat().accepted.isEmpty()) user.chat().settle(firstOfAStream(user.chat().accepted), true, true);
            if (!user.chat().unfetched().isEmpty()) fetch(user, true);
        }
    }

    private void checkReceipts() throws IOException {
        for (Written one : written.values()) {
            for (Outbox.Delivery delivery : one.by.file.outbox.of(one.message)) {
                User reader = userOf(one.by.file.book.get(delivery.person()));
                if (delivery.state() == Outbox.State.RECEIVED)
                    assertThat(reader.read)
                            .as("%s has received %s", reader.name, one.message)
                            .contains(one.message.post());
            }
        }
    }

    private void checkNothingIsLost() throws IOException {
        for (Written one : written.values()) {
            List<Outbox.Delivery> deliveries = one.by.file.outbox.of(one.message);
            if (deliveries.isEmpty() || deliveries.stream().anyMatch(it -> it.state() == Outbox.State.WAITING))
                continue;
            for (User reader : one.readers) {
                if (!reader.refused.contains(one.message.post()))
                    assertThat(reader.read)
                            .as("%s is shown %s", reader.name, one.message)
                            .contains(one.message.post());
            }
        }
        for (User user : users) {
            assertThat(user.chat().file.outbox.waitingMessages()).isEmpty();
            if (!user.chat().awaitsFile()) assertThat(user.chat().atHosts()).isEmpty();
        }
    }

    private void checkOrder(User reader) throws IOException {
        for (Contact contact : reader.chat().file.book.all()) {
            var latest = new HashMap<List<Object>, Long>();
            for (History.Message message : reader.chat().file.history.last(contact, Long.MAX_VALUE)) {
                Written one = written.get(message.post());
                if (one == null) continue;
                Long earlier = latest.put(List.of(one.by, one.series), one.message.id());
                assertThat(one.message.id())
                        .as("the place of %s in %s's history", message, reader.name)
                        .isGreaterThan(Objects.requireNonNullElse(earlier, 0L));
            }
        }
    }

    private void checkMembers(Group group) throws IOException {
        var views = new LinkedHashMap<String, Set<String>>();
        for (User user : users) {
            if (user.machines.size() == 1) views.put(user.name, viewOf(user, group.key));
        }
        for (Set<String> view : views.values()) {
            if (view.isEmpty()) continue;
            String what = "the group of " + group.founder.name + ": " + views;
            assertThat(view).as(what).isSubsetOf(group.lastNamed).noneMatch(group.leftSinceNamed::contains);
            assertThat(group.lastNamed).as(what).allMatch(name -> view.contains(name) || group.everLeft.contains(name));
            views.forEach((name, theirs) -> {
                if (!theirs.isEmpty()) assertThat(theirs).as(what).isEqualTo(view);
                else if (!group.deaf.contains(name)) assertThat(view).as(what).doesNotContain(name);
            });
        }
    }

    /** Empty if they are not in it. */
    private Set<String> viewOf(User user, String key) throws IOException {
        ChatFile file = user.chat().file;
        Optional<Contact> group = file.book.withKey(key);
        var names = new TreeSet<String>();
        if (group.isEmpty() || file.groups.ownInvitation(group.get()).isEmpty()) return names;
        names.add(user.name);
        for (Contact member : file.groups.members(group.get())) names.add(userOf(member).name);
        return names;
    }

    private Letter firstOfAStream(List<Letter> letters) {
        String stream = pick(letters).message().stream();
        return letters.stream()
                .filter(it -> it.message().stream().equals(stream))
                .findFirst()
                .orElseThrow();
    }

    private Optional<Group> groupOf(String key) {
        return groups.stream().filter(it -> it.key.equals(key)).findAny();
    }

    private User userOf(Contact person) {
        return users.stream()
                .filter(it -> it.address().equals(person.key()))
                .findAny()
                .orElseThrow();
    }

    private List<User> others(User user) {
        return users.stream().filter(it -> !it.equals(user)).toList();
    }

    private <T> T pick(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    @Override
    public void close() throws IOException {
        for (User user : users) {
            for (SimulatedChat machine : user.machines) machine.close();
        }
    }
}
