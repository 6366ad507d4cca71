package org.hollowmere.web.jdk.text;

public enum BrowserNormalizer$Form {
    NFD,
    NFC,
    NFKD,
    NFKC
}
