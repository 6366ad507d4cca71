"""Text documents. Each begins as four numbered clauses."""
from typing import Any

from office import LAST_NAME, SECRET, Document, assign, cases_of, options, struct

CHART, FORMULA = "12dcae26-281f-416f-a234-c3086127382e", "078B7ABA-54FC-457F-8551-6147e776a997"
SPREADSHEET = "47BBB4CB-CE4C-4E80-a591-42d9ae74950f"


def begin(doc: Document) -> None:
    doc.model.Text.End.NumberingStyleName = "Numbering 123"
    doc.model.Text.End.String = "Pay the supplier.\rAudit yearly.\rDestroy the records.\rInform the board."


case = cases_of("writer", "odt docx", begin)


def at(doc: Document, clause: int = 2, letter: int = 6, length: int = 0) -> Any:
    cursor = doc.model.Text.createTextCursorByRange(doc.model.Text.Start)
    for _ in range(clause - 1):
        cursor.gotoNextParagraph(False)
    cursor.goRight(letter, False)
    cursor.goRight(length, True)
    return cursor


def insert(doc: Document, kind: str, **properties: Any) -> Any:
    """In the middle of the second clause."""
    content = doc.make(kind, **properties)
    doc.model.Text.insertTextContent(at(doc), content, False)
    return content


def typed(doc: Document, words: str, **formats: Any) -> None:
    at(doc).String = words
    assign(at(doc, length=len(words)), **formats)


def field(doc: Document, kind: str, **properties: Any) -> None:
    insert(doc, "text.textfield." + kind, **properties)
    at(doc).String = " "


def grid(doc: Document, *rows: tuple[str, str]) -> Any:
    made = doc.make("text.TextTable")
    made.initialize(len(rows), 2)
    doc.model.Text.insertTextContent(at(doc, 3, 0), made, False)
    made.DataArray = rows
    for row in range(len(rows)):
        made.getCellByPosition(0, row).End.NumberingStyleName = "Numbering abc"
    return made


def page(doc: Document, style: str = "Standard", **properties: Any) -> Any:
    return assign(doc.model.StyleFamilies.getByName("PageStyles").getByName(style), **properties)


def tracked(doc: Document, selection: Any, command: str) -> None:
    doc.model.RecordChanges = True
    doc.model.CurrentController.select(selection)
    doc.press(command)


def delete_clause(doc: Document) -> None:
    clause = at(doc, letter=0)
    clause.gotoNextParagraph(True)
    tracked(doc, clause, "Delete")


@case()
def breaks(doc: Document) -> None:
    for command in "InsertLinebreak", "InsertColumnBreak", "InsertPagebreak":
        doc.model.CurrentController.select(at(doc))
        doc.press(command)


@case()
def image(doc: Document) -> None:
    insert(doc, "text.TextGraphicObject", Graphic=doc.picture(), AnchorType="AS_CHARACTER")
    assign(doc.model.GraphicObjects.getByIndex(0), Name=SECRET, Title=SECRET, Description=SECRET)


@case()
def drawing(doc: Document) -> None:
    insert(doc, "text.TextGraphicObject", Graphic=doc.picture("drawing.svg"), Width=4000, Height=2000)


@case()
def chart(doc: Document) -> None:
    insert(doc, "text.TextEmbeddedObject", CLSID=CHART, AnchorType="AS_CHARACTER")


@case()
def formula(doc: Document) -> None:
    insert(doc, "text.TextEmbeddedObject", CLSID=FORMULA, AnchorType="AS_CHARACTER").Model.Formula = "a over b"


@case("odt")
def sound(doc: Document) -> None:
    doc.shape(doc.model.DrawPage, "Media", MediaURL=doc.sample("sound.wav"))


@case("odt", asks="embedded document")
@case("docx", held="image1.emf")
def embedded_sheet(doc: Document) -> None:
    book = insert(doc, "text.TextEmbeddedObject", CLSID=SPREADSHEET, AnchorType="AS_CHARACTER").Model
    book.Sheets.getByIndex(0).getCellByPosition(0, 0).String = "Total"


@case()
def shape(doc: Document) -> None:
    doc.shape(doc.model.DrawPage, "Ellipse", String="Approved", Description=SECRET)


@case(asks="may lie over")
def shape_in_front_of_the_text(doc: Document) -> None:
    doc.shape(doc.model.DrawPage, "Ellipse", AnchorType="AT_PARAGRAPH", Surround="THROUGH", Opaque=True)


@case()
def text_box(doc: Document) -> None:
    doc.shape(doc.model.DrawPage, "Text", String="Approved")


@case()
def frame(doc: Document) -> None:
    insert(doc, "text.TextFrame", Width=4000).String = "Approved"


@case()
def section(doc: Document) -> None:
    doc.model.Text.insertTextContent(at(doc, 2, 0, 13), doc.make("text.TextSection"), True)


@case()
def text_from_file(doc: Document) -> None:
    at(doc).insertDocumentFromURL(doc.sample("annex.txt"), ())


@case()
def table(doc: Document) -> None:
    grid(doc, ("Harbour", "100"), ("Quay", "7"))


@case(held="comments")
def comment(doc: Document) -> None:
    field(doc, "Annotation", Content="Who signed?", Author=LAST_NAME)


@case()
def caption(doc: Document) -> None:
    number = doc.make("text.textfield.SetExpression", Content="Table+1", NumberingType=4)
    number.attachTextFieldMaster(doc.model.TextFieldMasters["com.sun.star.text.fieldmaster.SetExpression.Table"])
    doc.model.Text.insertTextContent(at(doc), number, False)


@case()
def hyperlink(doc: Document) -> None:
    typed(doc, "the ledger", HyperLinkURL=f"https://corp.example/{SECRET}")


@case()
def cross_reference(doc: Document) -> None:
    doc.model.Text.insertTextContent(at(doc, 3, 0, 7), doc.make("text.Bookmark", Name="Order"), True)
    field(doc, "GetReference", ReferenceFieldSource=2, ReferenceFieldPart=2, SourceName="Order")
    doc.model.TextFields.refresh()


@case()
def special_characters(doc: Document) -> None:
    typed(doc, "§ € Łódź\u00a0\u2011\u00ad\t<&>")


@case()
def horizontal_line(doc: Document) -> None:
    at(doc).ParaStyleName = "Horizontal Line"


@case()
def notes(doc: Document) -> None:
    insert(doc, "text.Footnote").String = "See the ledger."
    insert(doc, "text.Endnote").String = "See the annex."


@case()
def contents_and_index(doc: Document) -> None:
    at(doc).ParaStyleName = "Heading 1"
    insert(doc, "text.DocumentIndexMark", AlternativeText="Audits")
    contents = doc.make("text.ContentIndex", CreateFromOutline=True)
    for clause, index in (4, doc.make("text.DocumentIndex")), (3, contents):
        doc.model.Text.insertTextContent(at(doc, clause, 0), index, False)
        index.update()


@case()
def entries_for_absent_indexes(doc: Document) -> None:
    insert(doc, "text.DocumentIndexMark", AlternativeText=SECRET)
    insert(doc, "text.ContentIndexMark", AlternativeText=SECRET)


@case()
def bibliography_entry(doc: Document) -> None:
    entry = doc.make("text.textfield.Bibliography", Fields=options(Identifier="Ledger", Author=SECRET))
    doc.model.Text.insertTextContent(at(doc), entry, False)


@case()
def headers_and_footers(doc: Document) -> None:
    style = page(doc, HeaderIsOn=True, FooterIsOn=True, HeaderIsShared=False, FirstIsShared=False)
    for place in "HeaderTextFirst", "HeaderTextLeft", "HeaderTextRight", "FooterText":
        getattr(style, place).String = place
    for clause in 2, 3:
        at(doc, clause).BreakType = "PAGE_BEFORE"


@case()
def header_switched_off(doc: Document) -> None:
    page(doc, HeaderIsOn=True, HeaderIsShared=False).HeaderTextLeft.String = SECRET
    page(doc, HeaderIsShared=True).HeaderText.String = "Minutes"
    page(doc, "Landscape", HeaderIsOn=True).HeaderText.String = SECRET


@case()
def fields_of_pages(doc: Document) -> None:
    field(doc, "PageNumber", NumberingType=4, SubType="CURRENT")
    field(doc, "PageCount", NumberingType=4)


@case()
def fixed_date(doc: Document) -> None:
    field(doc, "DateTime", IsDate=True, IsFixed=True, DateTimeValue=struct("util.DateTime", Year=2020, Month=3, Day=4))


@case()
def fields_of_properties(doc: Document) -> None:
    details = assign(doc.model.DocumentProperties, Title="Order", Subject="Waste", Keywords=("drums",))
    details.UserDefinedProperties.addProperty("Sum", 128, "4,200,000")
    details.UserDefinedProperties.addProperty("Typist", 128, SECRET)
    for kind in "Title", "Subject", "KeyWords":
        field(doc, "docinfo." + kind)
    field(doc, "docinfo.CreateDateTime", IsDate=True)
    field(doc, "docinfo.Custom", Name="Sum")


@case("odt")
def field_of_file_name(doc: Document) -> None:
    field(doc, "FileName", FileFormat=2)
    doc.save(doc.office.folder / "original.odt")
    doc.model.TextFields.refresh()


@case("docx")
def field_of_file_name_and_ending(doc: Document) -> None:
    field(doc, "FileName", FileFormat=3)
    doc.save(doc.office.folder / "original.docx")
    doc.model.TextFields.refresh()


@case(asks=LAST_NAME)
def field_of_author(doc: Document) -> None:
    field(doc, "Author", FullName=True)


@case()
def variables(doc: Document) -> None:
    for name, value in ("Typist", SECRET), ("Sum", "4,200"):
        master = doc.make("text.fieldmaster.User", Name=name, Content=value)
    shown = doc.make("text.textfield.User")
    shown.attachTextFieldMaster(master)
    doc.model.Text.insertTextContent(at(doc), shown, False)


@case("odt")
def conditional_text(doc: Document) -> None:
    field(doc, "ConditionalText", Condition="1", TrueContent="twice", FalseContent=SECRET)
    doc.model.TextFields.refresh()


@case()
def input_fields(doc: Document) -> None:
    field(doc, "Input", Content="twice")
    field(doc, "DropDown", Items=(SECRET, "all"), SelectedItem="all")
    field(doc, "JumpEdit", PlaceHolder="when")


@case()
def form_controls(doc: Document) -> None:
    doc.model.CurrentController.select(at(doc))
    doc.press("CheckBoxFormField")
    doc.model.CurrentController.select(at(doc, 3, 0, 7))
    doc.press("InsertContentControl")


@case(asks="text that is hidden")
def hidden_text(doc: Document) -> None:
    typed(doc, SECRET, CharHidden=True)


@case(asks="text that is hidden")
def hidden_by_style(doc: Document) -> None:
    doc.model.StyleFamilies.getByName("CharacterStyles").getByName("Emphasis").CharHidden = True
    typed(doc, SECRET, CharStyleName="Emphasis")


@case(asks="colour of its background")
def white_text(doc: Document) -> None:
    typed(doc, SECRET, CharColor=0xFFFFFF)


@case(asks="colour of its background")
def blacked_out_text(doc: Document) -> None:
    typed(doc, SECRET, CharColor=0, CharBackColor=0)


@case(asks="too small to read")
def tiny_text(doc: Document) -> None:
    typed(doc, SECRET, CharHeight=2)


@case(asks="black shape")
def covered_text(doc: Document) -> None:
    doc.shape(doc.model.DrawPage, "Rectangle", FillColor=0)


@case()
def white_on_blue(doc: Document) -> None:
    typed(doc, "Urgent", CharColor=0xFFFFFF, CharBackColor=0x000080)


@case("odt", asks="text that is hidden")
def hidden_section(doc: Document) -> None:
    doc.model.Text.insertTextContent(at(doc, 2, 0, 13), doc.make("text.TextSection", IsVisible=False), True)


@case("odt", asks="text that is hidden")
def hidden_field(doc: Document) -> None:
    field(doc, "HiddenText", Condition="1", Content=SECRET)


@case(asks="cropped")
def cropped_image(doc: Document) -> None:
    image(doc)
    doc.model.GraphicObjects.getByIndex(0).GraphicCrop = struct("text.GraphicCrop", 0, 300, 0, 0)


@case()
def tracked_insertion(doc: Document) -> None:
    doc.model.RecordChanges = True
    at(doc).String = "never.\rReport "


@case()
def tracked_format(doc: Document) -> None:
    tracked(doc, at(doc, length=6), "Bold")
    tracked(doc, at(doc), "CenterPara")


@case()
def deleted_words(doc: Document) -> None:
    typed(doc, SECRET)
    tracked(doc, at(doc, length=len(SECRET)), "Delete")


@case()
def deleted_while_changes_are_not_shown(doc: Document) -> None:
    deleted_words(doc)
    doc.press("ShowTrackedChanges")


@case()
def deleted_clause(doc: Document) -> None:
    typed(doc, SECRET)
    delete_clause(doc)


@case()
def deleted_last_clause(doc: Document) -> None:
    tracked(doc, at(doc, 3, 20, 18), "Delete")


@case()
def joined_clauses(doc: Document) -> None:
    tracked(doc, at(doc, length=16), "Delete")


@case()
def moved_clause(doc: Document) -> None:
    tracked(doc, at(doc), "MoveDown")


@case()
def rejected_change(doc: Document) -> None:
    delete_clause(doc)
    doc.press("RejectAllTrackedChanges")


@case()
def commented_change(doc: Document) -> None:
    deleted_words(doc)
    doc.model.CurrentController.select(at(doc, letter=8))
    doc.press("CommentChangeTracking", Text=SECRET)


@case()
def deleted_notes(doc: Document) -> None:
    for kind in "Footnote", "Endnote":
        insert(doc, "text." + kind).String = SECRET
        doc.model.Text.insertTextContent(at(doc, 4), kept := doc.make("text." + kind), False)
        kept.String = f"{kind} that stays"
    delete_clause(doc)


@case()
def deleted_image(doc: Document) -> None:
    image(doc)
    delete_clause(doc)


@case()
def deleted_floating_image(doc: Document) -> None:
    tracked(doc, insert(doc, "text.TextGraphicObject", Graphic=doc.picture(), AnchorType="AT_CHARACTER"), "Delete")


@case("odt")
def deleted_chart(doc: Document) -> None:
    """LibreOffice forgets this deletion when it loads a .docx, so ShownContentTest has that case."""
    chart(doc)
    assign(doc.model.EmbeddedObjects.getByIndex(0).Model, HasMainTitle=True).Title.String = SECRET
    delete_clause(doc)


@case("odt")
@case("docx", asks="not marked as deleted")
def deleted_formula(doc: Document) -> None:
    insert(doc, "text.TextEmbeddedObject", CLSID=FORMULA, AnchorType="AS_CHARACTER").Model.Formula = SECRET
    delete_clause(doc)


@case("odt")
@case("docx", asks="not marked as deleted")
def deleted_frame(doc: Document) -> None:
    insert(doc, "text.TextFrame", Width=4000, AnchorType="AT_CHARACTER").String = SECRET
    delete_clause(doc)


@case()
def deleted_link_and_bookmark(doc: Document) -> None:
    hyperlink(doc)
    doc.model.Text.insertTextContent(at(doc, length=3), doc.make("text.Bookmark", Name=SECRET), True)
    insert(doc, "text.Bookmark", Name=SECRET + "2")
    delete_clause(doc)


@case()
def deleted_row(doc: Document) -> None:
    rows = grid(doc, ("Harbour", "100"), (SECRET, ""), ("Quay", "7"))
    tracked(doc, rows.getCellByName("A2").Start, "DeleteRows")


@case()
def inserted_row(doc: Document) -> None:
    tracked(doc, grid(doc, ("Harbour", "100"), ("Quay", "7")).getCellByName("A1").Start, "InsertRowsAfter")


@case()
def deleted_table(doc: Document) -> None:
    tracked(doc, grid(doc, (SECRET, "100"), ("Quay", "7")).getCellByName("A1").Start, "DeleteTable")


@case()
def deleted_across_a_table(doc: Document) -> None:
    grid(doc, (SECRET, "100"), ("Quay", "7"))
    passage = at(doc)
    passage.gotoEnd(True)
    passage.goLeft(6, True)
    tracked(doc, passage, "Delete")


@case()
def deleted_in_header_note_and_cell(doc: Document) -> None:
    cell = grid(doc, ("", "100")).getCellByName("A1")
    places = page(doc, HeaderIsOn=True).HeaderText, insert(doc, "text.Footnote"), cell
    for place in places:
        place.String = f"{SECRET}Seen"
    doc.model.RecordChanges = True
    for place in places:
        cursor = place.createTextCursorByRange(place.Start)
        cursor.goRight(len(SECRET), True)
        cursor.String = ""


@case()
def deleted_row_above_a_sum(doc: Document) -> None:
    rows = grid(doc, (SECRET, ""), ("Bribe", ""), ("Fee", ""), ("Tax", ""), ("Both", ""))
    for cell, value in ("B2", 100), ("B3", 20), ("B4", 3):
        rows.getCellByName(cell).Value = value
    rows.getCellByName("B5").Formula = "<B2>+<B3>"
    tracked(doc, rows.getCellByName("A1").Start, "DeleteRows")


@case(asks="draw on a deleted row")
def deleted_row_in_a_sum(doc: Document) -> None:
    rows = grid(doc, ("Bribe", "100"), ("Fee", "20"), ("All", ""))
    rows.getCellByName("B3").Formula = "sum <B1:B2>"
    tracked(doc, rows.getCellByName("A2").Start, "DeleteRows")


@case()
def deleted_row_of_a_merged_cell(doc: Document) -> None:
    rows = grid(doc, ("Ann", "Guilty"), ("Bob", ""), ("Cy", "Cleared"))
    merged = rows.createCursorByCellName("B1")
    merged.goDown(1, True)
    merged.mergeRange()
    tracked(doc, rows.getCellByName("A2").Start, "DeleteRows")


@case("odt")
def variable_in_a_formula(doc: Document) -> None:
    doc.make("text.fieldmaster.User", Name="Rate", IsExpression=True, Content="50", Value=50)
    grid(doc, ("Due", "")).getCellByName("B1").Formula = "3*rate"


@case()
def header_of_unused_default_page(doc: Document) -> None:
    page(doc, HeaderIsOn=True).HeaderText.String = SECRET
    page(doc, "Landscape", HeaderIsOn=True).HeaderText.String = "Minutes"
    at(doc, 1).PageDescName = "Landscape"


@case(asks="pages that it does not have")
def header_of_absent_pages(doc: Document) -> None:
    page(doc, HeaderIsOn=True, FirstIsShared=False).HeaderText.String = SECRET
    page(doc).HeaderTextFirst.String = "Minutes"
    doc.save(doc.office.folder / "counted.odt")  # Without a window, nothing else counts its pages.


@case(asks="may lie over")
def text_behind_a_white_shape(doc: Document) -> None:
    in_front = dict(AnchorType="AT_PARAGRAPH", Surround="THROUGH", Opaque=True)
    doc.shape(doc.model.DrawPage, "Rectangle", FillColor=0xFFFFFF, **in_front)


@case(asks="may lie over")
def text_behind_a_picture(doc: Document) -> None:
    insert(doc, "text.TextGraphicObject", Graphic=doc.picture(), Surround="THROUGH", Opaque=True)


@case(asks="colour of its background")
def nearly_white_text(doc: Document) -> None:
    typed(doc, SECRET, CharColor=0xFDFDFD)


@case(asks="colour of its background")
def blue_in_a_blue_shape(doc: Document) -> None:
    doc.shape(doc.model.DrawPage, "Ellipse", String=SECRET, CharColor=0x000080, FillColor=0x000080)


@case(asks="may lie over")
def marker_stroke(doc: Document) -> None:
    doc.shape(doc.model.DrawPage, "Line", AnchorType="AT_PARAGRAPH", LineWidth=600, LineColor=0)
