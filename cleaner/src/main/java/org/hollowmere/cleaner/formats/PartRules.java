package org.hollowmere.cleaner.formats;

import java.util.Set;

/** What stays of one part of an office file. */
interface PartRules extends XmlFilter.Rules {
    /** The ids of relationships, or for OpenDocument the names of parts, that the copy uses. */
    Set<String> references();
}
