package org.hollowmere.newsroom.rpc;

import java.util.List;
import java.util.Map;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.newsroom.format.KeyDirectory;
import org.hollowmere.newsroom.protocol.Freshness;
import org.hollowmere.newsroom.protocol.Response;
import org.hollowmere.newsroom.text.Text;
import org.hollowmere.node.problem.Problem;

/**
 * The newest directory that the hosts have shown, and how far their answers bear it out.
 *
 * @param week the first whose prekeys were asked for
 * @param answers by hosts of its roster
 */
public record DirectoryView(KeyDirectory directory, int week, Map<Address, Response.Published> answers) {
    /** Whether no honest host can have a newer roster that all of them have confirmed. */
    public boolean isConclusive() {
        return HostGroup.isConclusive(hosts(), answers, Response.Published::freshness);
    }

    public DirectoryView requireConclusive() throws Problem {
        if (!isConclusive()) throw Text.problem("catching_up");
        return this;
    }

    /**
     * Whether the readers of a letter of this week are known too. That a journalist has no prekey needs an answer from
     * every host, or from one that has caught up with every host: two that have lost their disks can vouch for each
     * other before they learn of a third.
     */
    public boolean knowsReaders() {
        boolean allReady = directory.roster().terms().journalists().stream()
                .allMatch(journalist -> directory.prekey(journalist.id(), week).isPresent());
        return isConclusive() && (allReady || isFromAll() || !hostsCaughtUp().isEmpty());
    }

    /**
     * Whether one hostile host cannot have held back a newer roster. A host that has not caught up is no second witness,
     * since it may have copied all that it knows from the first.
     */
    public boolean isCrossChecked() {
        return isFromAll() || hostsCaughtUp().size() > 1;
    }

    public int rosterNumber() {
        return directory.roster().terms().number();
    }

    /** For a statement that rests on this directory, which one hostile host may have chosen. */
    public String qualify(String statement) {
        return isCrossChecked() ? statement : statement + " " + Text.of("unchecked_statement");
    }

    public Problem problem(String key, Object... values) {
        Problem problem = Text.problem(key, values);
        return new Problem(qualify(problem.what()), problem.hint());
    }

    /** Those that say they have caught up with every host of the newest roster. */
    public List<Address> hostsCaughtUp() {
        return answers.entrySet().stream()
                .filter(host -> host.getValue().freshness() == Freshness.CAUGHT_UP)
                .filter(host ->
                        host.getValue().directory().roster().terms().hosts().containsAll(hosts()))
                .map(Map.Entry::getKey)
                .toList();
    }

    private boolean isFromAll() {
        return answers.keySet().containsAll(hosts());
    }

    private List<Address> hosts() {
        return directory.roster().terms().hosts();
    }
}
