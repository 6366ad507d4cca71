package org.hollowmere.newsroom.rpc;

import org.hollowmere.newsroom.format.KeyDirectory;
import org.hollowmere.newsroom.text.Text;
import org.hollowmere.node.problem.Problem;
import org.hollowmere.store.client.Assurance;
import org.hollowmere.store.client.Quorum;

/**
 * A directory, and the hosts that gave it, of which at least two match.
 *
 * @param week the first whose prekeys were asked for
 */
public record DirectoryView(KeyDirectory directory, int week, Quorum quorum) {
    /** Whether one of the hosts serves, and so has every dismissal and deletion that all have confirmed. */
    public boolean isConclusive() {
        return HostGroup.anyServes(quorum);
    }

    public DirectoryView requireConclusive() throws Problem {
        if (!isConclusive()) throw Text.problem("catching_up");
        return this;
    }

    /** Whether two serve, so that neither an old disk nor one hostile host can have held such a record back. */
    public boolean isCrossChecked() {
        return quorum.assurance().isAtLeast(Assurance.CONFIRMED);
    }

    /** For a statement that rests on this directory. */
    public String qualify(String statement) {
        return isCrossChecked() ? statement : statement + " " + Text.of("unchecked_statement");
    }

    public Problem problem(String key, Object... values) {
        Problem problem = Text.problem(key, values);
        return new Problem(qualify(problem.what()), problem.hint());
    }
}
