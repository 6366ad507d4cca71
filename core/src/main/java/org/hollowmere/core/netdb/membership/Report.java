package org.hollowmere.core.netdb.membership;

import java.util.List;
import org.hollowmere.core.link.Contact;
import org.hollowmere.core.netdb.record.RouterInfo;
import org.jspecify.annotations.Nullable;

/** What one peer has answered to a question about the table. */
public record Report(Contact peer, MembershipSync.Question question, MembershipSync.Answer answer) {
    /** False if the answer stopped before the last bucket that was asked about. */
    public boolean isComplete() {
        return answer.bucketsCovered(question) == question.digests().length;
    }

    /** What the peer holds in a bucket, or null if the answer does not tell. It omits the buckets that equal ours. */
    public @Nullable List<RouterInfo> bucket(int bucket, FloodfillTable ours) {
        if (!question.covers(bucket) || answer.ids().containsKey(bucket)) return null;
        List<RouterInfo> given = answer.buckets().get(bucket);
        if (given != null) return given;
        int index = question.indexOf(bucket);
        if (index >= answer.bucketsCovered(question)) return null;
        if (question.digests()[index] == 0) return List.of();
        return question.matches(ours, index) ? ours.inBucket(bucket) : null;
    }
}
