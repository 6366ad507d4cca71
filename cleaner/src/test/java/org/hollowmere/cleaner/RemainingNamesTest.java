package org.hollowmere.cleaner;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.Charset;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.hollowmere.cleaner.formats.HiddenMembers;
import org.hollowmere.cleaner.formats.NameSearch;
import org.hollowmere.cleaner.formats.Verdict;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A name that cleaning takes out of a file's details may also stand in what the file shows. */
@Tag("slow")
@Execution(ExecutionMode.CONCURRENT)
class RemainingNamesTest {
    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "Jo Bloggs | Signed: Jo Bloggs | Jo Bloggs",
                "Jo Bloggs | Ask Ms Bloggs's office | Bloggs",
                "Bloggs, Jo | Contact: BLOGGS | BLOGGS",
                "Jo Bloggs | file:///C:/Users/someone/page.html | /Users/someone"
            })
    void aPdfIsAskedAbout(String author, String shown, String named) throws IOException {
        try (Screening screening = Samples.screen(pdf(author, shown))) {
            assertThat(screening.verdict()).as(screening.outcome()).isEqualTo(Verdict.NAME_REMAINS);
            assertThat(screening.outcome()).contains(named);
        }
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "Jo White | A white van",
                "Jo White | Whitehall",
                "Jo Li | Li batteries",
                "Office User | User guide"
            })
    void butNotForAPlainWord(String author, String shown) throws IOException {
        try (Screening screening = Samples.screen(pdf(author, shown))) {
            assertThat(screening.verdict()).as(screening.outcome()).isEqualTo(Verdict.CLEANED);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"0 1 -1 0 40 5 Tm", ".7 .7 -.7 .7 40 5 Tm", "9 Tc 10 40 Td"})
    void alsoIfTheNameIsTurnedOrSpacedOut(String placing) throws IOException {
        try (Screening screening =
                Samples.screen(pdfOf("Jo Bloggs", "BT /F 12 Tf " + placing + " (Jo Bloggs) Tj ET"))) {
            assertThat(screening.verdict()).as(screening.outcome()).isEqualTo(Verdict.NAME_REMAINS);
        }
    }

    @Test
    void aSurnameFromAnotherFileIsAskedAboutOnce() throws IOException {
        try (var cleaner = new MetadataCleaner();
                Screening memo = Samples.screen(pdf("Jo Bloggs", "Minutes"));
                Screening note = Samples.screen(Samples.zip("note.txt", "Ms Bloggs signed it"))) {
            Screening asked = cleaner.checkAgainst(
                            List.of(memo, note), note, note.copies().getFirst())
                    .orElseThrow();

            assertThat(cleaner.checkAgainst(
                            List.of(memo, asked), asked, note.copies().getFirst()))
                    .isEmpty();
        }
    }

    @Test
    void soIsATextBesideItInAnArchive() throws IOException {
        String pdf = new String(pdf("Jo Bloggs", "Minutes"), ISO_8859_1);
        try (Screening screening = Samples.screen(Samples.zip("a.pdf", pdf, "b.txt", "Typed by Bloggs"))) {
            assertThat(screening.verdict()).isEqualTo(Verdict.NAME_REMAINS);
            assertThat(screening.outcome()).contains("Bloggs", "b.txt");
        }
    }

    @ParameterizedTest
    @CsvSource({
        "Иван Петров, windows-1251",
        "Иван Петров, IBM866",
        "Paweł Żółć, windows-1250",
        "محمد حسن, windows-1256",
        "王小明, GBK",
        "山田太郎, Shift_JIS",
        "Zoë Müller, x-MacRoman"
    })
    void aNameIsFoundInTheCodePageOfItsLanguage(String name, String codePage) throws IOException {
        byte[] table = ("1;" + name + ";20\r\n").getBytes(Charset.forName(codePage));

        assertThat(NameSearch.find(List.of(name, "Jo Bloggs"), "csv", new ByteArrayInputStream(table)))
                .containsExactly(name);
    }

    @ParameterizedTest
    @ValueSource(strings = {"{\"by\": \"Zo\\u00eb Li\"}", "<by>Zo&#235; Li</by>", "<by>Zo&#x00EB; Li</by>"})
    void andWhereItsLettersAreEscaped(String text) throws IOException {
        assertThat(NameSearch.find(List.of("Zoë Li"), "json", new ByteArrayInputStream(text.getBytes(ISO_8859_1))))
                .containsExactly("Zoë Li");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"Li, Johanna (Finance)", "Johanna M. Li", "Johanna Li <jl@example.org>", "Johanna Li - Audit"})
    void andWithoutWhatADirectoryAddsToIt(String author) throws IOException {
        var text = new ByteArrayInputStream("Printed for Johanna Li".getBytes(ISO_8859_1));

        assertThat(NameSearch.find(List.of(author), "txt", text)).containsExactly(author);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "Петров Иван Сергеевич | Иван Петров",
                "Johanna Bloggs/Finance/Acme | Ms Bloggs",
                "José García López | Jose Garcia",
                "Dr. Wei Wu | Wei Wu",
                "DUPONT Marie | Mme Dupont",
                "Νίκος Λύρας | ΝΙΚΟΣΛΥΡΑΣ",
                "Jo Griffin | ㍿ 한글 Jo Griﬃn",
                "Jo Bloggs | 𝐉𝐨 𝐁𝐥𝐨𝐠𝐠𝐬",
                "Ali Yılmaz | ALI YILMAZ",
                "علی کریمی | علي كريمي",
                "Jo Bloggs | to\\nBloggs"
            })
    void andAsOthersWouldWriteIt(String author, String text) throws IOException {
        assertThat(NameSearch.find(List.of(author), "txt", new ByteArrayInputStream(text.getBytes(UTF_8))))
                .isNotEmpty();
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "ACME\\Jo Li | Jo Li",
                "ACME\\jbloggs | jbloggs",
                "Jo Li & Wei Wu | Wu, Wei",
                "Jo Li and Wei Wu | Jo Li",
                "Finance - Jo Li | Jo Li",
                "Acme (Johanna Bloggs) | Ms Bloggs",
                "Johanna Bloggs, j.bloggs@acme.com | Johanna Bloggs",
                "jbloggs@acme.com | login jbloggs",
                "Li, Jo, HR-12 | Jo Li",
                "王伟 (Wei Wang) | 由王伟签署",
                "王伟（财务部） | 王伟",
                "jbloggs (Human Resources) | jbloggs",
                "Human Resources: Bloggs | Bloggs",
                "© 2024 Jo Li. All rights reserved. | Jo Li",
                "Johanna Bloggs2 | Johanna Bloggs",
                "财务部 王伟 | 由王伟签署",
                "営業部 山田太郎 | 山田太郎",
                "김민수 대리 | 김민수",
                "قسم المالية كريمي | السيد كريمي",
                "jbloggs, Finance | jbloggs",
                "jbloggs Finance | jbloggs",
                "jbloggs, Human Resources | jbloggs",
                "Jan van Dam, Finance | Jan van Dam",
                "Finance Jan van Dam | Dam, Jan van",
                "jo li, finance | Jo Li",
                "Jürgen Dräger | Herr Dräger",
                "Anna Mrózek | Pani Mrózek",
                "Ana Łęsr | Łęsr"
            })
    void andWhateverElseItsFieldHas(String author, String text) throws IOException {
        assertThat(find(author, text.getBytes(UTF_8))).isNotEmpty();
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "Jo Li (she/her) | Ask her, she said",
                "Jo Li (they/them) | They sent them",
                "© Jo Li, used with permission | It was used with care",
                "حسن بن علي | بن",
                "jl@example.com | See example.com",
                "Juan de la Cruz | La casa de la madre",
                "© 2024 Jo Li. All Rights Reserved. | Copyright 2024. All Rights Reserved.",
                "C:\\Users\\jo\\Documents\\report.docx | Documents for the report"
            })
    void butNotForWhatStandsBesideAnybodysName(String author, String text) throws IOException {
        assertThat(find(author, text.getBytes(UTF_8))).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({
        "Łukasz Wałęsa, Mr Walesa, UTF-8",
        "Soren Moller, Søren Møller, UTF-8",
        "Đặng Đức, Dang Duc, UTF-8",
        "Jo Strauß, STRAUSS, UTF-8",
        "Jo Thorsson, Þorsson, UTF-8",
        "Jo Müller, Ms Mueller, UTF-8",
        "Jo Mueller, Ms Müller, UTF-8",
        "Jo Aagaard, Ågård, UTF-8",
        "Jiri Dvorak, Jiří Dvořák, windows-1250",
        "Jose Garcia, José García, IBM850",
        "Zoe Muller, Zoë Müller, x-MacRoman",
        "Ali Yilmaz, Ali Yılmaz, windows-1254",
        "Иван Петров (Müller GmbH), Иван Петров, windows-1251",
        "Janis Berzins, Jānis Bērziņš, windows-1257"
    })
    void accentsHideNoNameOnEitherSide(String author, String text, String encoding) throws IOException {
        assertThat(find(author, text.getBytes(Charset.forName(encoding)))).isNotEmpty();
    }

    private static List<String> find(String author, byte[] text) throws IOException {
        return NameSearch.find(List.of(author), "txt", new ByteArrayInputStream(text));
    }

    @Test
    void membersThatKeepTheirNamesAreSearchedWhateverTheirEndings() throws IOException {
        byte[] logs = Samples.zip("server.log", "login by Jo Bloggs");
        try (var cleaner = new MetadataCleaner();
                Screening memo = Samples.screen(pdf("Jo Bloggs", "Minutes"));
                Screening archive = Samples.screen(logs)) {
            assertThat(cleaner.checkAgainst(
                            List.of(memo, archive), archive, archive.copies().getLast()))
                    .hasValueSatisfying(
                            checked -> assertThat(checked.namesOfOthers()).containsExactly("Jo Bloggs"));
        }
    }

    @Test
    void hundredsOfOtherNamesDoNotCrowdOneOut() throws IOException {
        var members = new ArrayList<String>();
        for (int n = 0; n < 600; n++) members.addAll(List.of("home/user" + n + "x/a.txt", "nothing"));
        members.addAll(List.of("z.pdf", new String(pdf("Jo Bloggs", "Minutes"), ISO_8859_1), "z.txt", "By Jo Bloggs"));
        try (Screening screening = Samples.screen(Samples.zip(members.toArray(String[]::new)))) {
            assertThat(screening.verdict()).isEqualTo(Verdict.NAME_REMAINS);
            assertThat(screening.outcome()).contains("Jo Bloggs");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"заметки~", "drafts/résumé~"})
    void anEditorsBackupIsHiddenWhateverItsLastLetter(String path) {
        assertThat(HiddenMembers.includes(path, Set.of())).isTrue();
    }

    private static byte[] pdf(String author, String shown) {
        return pdfOf(author, "BT /F 12 Tf 10 40 Td (" + shown + ") Tj ET");
    }

    private static byte[] pdfOf(String author, String content) {
        return """
                %%PDF-1.4
                1 0 obj <</Type/Catalog/Pages 2 0 R>> endobj
                2 0 obj <</Type/Pages/Kids[3 0 R]/Count 1>> endobj
                3 0 obj <</Type/Page/Parent 2 0 R/MediaBox[0 0 300 90]/Contents 4 0 R
                /Resources<</Font<</F<</Type/Font/Subtype/Type1/BaseFont/Helvetica>>>>>>>> endobj
                4 0 obj <</Length %d>> stream
                %s
                endstream endobj
                5 0 obj <</Author(%s)>> endobj
                trailer <</Root 1 0 R/Info 5 0 R>>
                """.formatted(content.length(), content, author).getBytes(ISO_8859_1);
    }
}
