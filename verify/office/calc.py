"""Spreadsheets. Each begins as a small ledger."""
from typing import Any

from office import SECRET, Document, assign, cases_of, struct
from writer import FORMULA


def sheet(doc: Document) -> Any:
    return doc.model.Sheets.getByIndex(0)


def cells(doc: Document, name: str) -> Any:
    return sheet(doc).getCellRangeByName(name)


def begin(doc: Document) -> None:
    cells(doc, "A1:B3").DataArray = ("Payee", "Sum"), ("Harbour", 100), ("Quay", 7)


def page(doc: Document) -> Any:
    return doc.model.StyleFamilies.getByName("PageStyles").getByName("Default")


case = cases_of("calc", "ods xlsx", begin)


@case()
def image(doc: Document) -> None:
    doc.shape(sheet(doc).DrawPage, "GraphicObject", Graphic=doc.picture(), Name=SECRET, Description=SECRET)


@case()
def chart(doc: Document) -> None:
    place = struct("awt.Rectangle", 1000, 3000, 9000, 7000)
    sheet(doc).Charts.addNewByName("Sums", place, (cells(doc, "A1:B3").RangeAddress,), True, True)


@case("ods")
@case("xlsx", asks="pivot table")
def pivot_table(doc: Document) -> None:
    tables = sheet(doc).DataPilotTables
    pivot = assign(tables.createDataPilotDescriptor(), SourceRange=cells(doc, "A1:B3").RangeAddress)
    pivot.DataPilotFields.getByIndex(0).Orientation = "ROW"
    assign(pivot.DataPilotFields.getByIndex(1), Orientation="DATA", Function="SUM")
    tables.insertNewByName("Totals", cells(doc, "A6").CellAddress, pivot)


@case()
def formula_object(doc: Document) -> None:
    doc.shape(sheet(doc).DrawPage, "OLE2", CLSID=FORMULA).Model.Formula = "a over b"


@case()
def shape(doc: Document) -> None:
    doc.shape(sheet(doc).DrawPage, "Ellipse", String="Approved", Name=SECRET)


@case()
def text_box(doc: Document) -> None:
    doc.shape(sheet(doc).DrawPage, "Text", String="Approved")


@case()
def function_and_named_range(doc: Document) -> None:
    doc.model.NamedRanges.addNewByName("Sums", "$Sheet1.$B$2:$B$3", cells(doc, "A1").CellAddress, 0)
    cells(doc, "B4").Formula = "=SUM(Sums)"
    cells(doc, "C2:C3").ArrayFormula = "=B2:B3*2"


@case()
def second_sheet(doc: Document) -> None:
    doc.model.Sheets.insertNewByName("Bribes", 1)
    doc.model.Sheets.getByIndex(1).getCellByPosition(0, 0).Value = 42
    cells(doc, "B4").Formula = "=Bribes.A1"


@case(held="comments")
def comment(doc: Document) -> None:
    sheet(doc).Annotations.insertNew(cells(doc, "A2").CellAddress, "Who signed?")


@case()
def hyperlink(doc: Document) -> None:
    link = doc.make("text.TextField.URL", URL=f"https://corp.example/{SECRET}", Representation="Invoice")
    cells(doc, "C2").insertTextContent(cells(doc, "C2").createTextCursor(), link, False)
    cells(doc, "C3").Formula = f'=HYPERLINK("https://corp.example/{SECRET}";"Receipt")'


@case()
def date_time_and_characters(doc: Document) -> None:
    assign(cells(doc, "C2"), Value=43894, NumberFormat=36)
    assign(cells(doc, "C3"), Value=0.5, NumberFormat=40)
    cells(doc, "D2").String = "§ € Łódź <&>"


@case()
def page_break(doc: Document) -> None:
    sheet(doc).Rows.getByIndex(2).IsStartOfNewPage = True


@case("ods")
def field_of_title(doc: Document) -> None:
    doc.model.DocumentProperties.Title = "Order"
    cell = cells(doc, "C2")
    cell.insertTextContent(cell.createTextCursor(), doc.make("text.TextField.DocInfo.Title"), False)


@case()
def header_switched_off(doc: Document) -> None:
    page(doc).HeaderIsShared = False
    header = page(doc).LeftPageHeaderContent
    header.LeftText.String = SECRET
    assign(page(doc), LeftPageHeaderContent=header, HeaderIsShared=True)


@case()
def form_control(doc: Document) -> None:
    doc.shape(sheet(doc).DrawPage, "Control", Control=doc.make("form.component.CheckBox", Label="Paid", State=1))


@case()
def tracked_cell(doc: Document) -> None:
    cells(doc, "A3").String = SECRET
    doc.model.RecordChanges = True
    cells(doc, "A3").String = "Pier"


@case()
def tracked_rows(doc: Document) -> None:
    cells(doc, "A2").String = SECRET
    doc.model.RecordChanges = True
    sheet(doc).Rows.removeByIndex(1, 1)
    sheet(doc).Columns.insertByIndex(1, 1)


@case()
def tracked_move(doc: Document) -> None:
    doc.model.RecordChanges = True
    sheet(doc).moveRange(cells(doc, "A7").CellAddress, cells(doc, "A2:B2").RangeAddress)


@case(asks="hidden sheets (“Bribes”)")
def hidden_sheet(doc: Document) -> None:
    second_sheet(doc)
    doc.model.Sheets.getByIndex(1).IsVisible = False


@case(asks="hidden or filtered")
def hidden_row(doc: Document) -> None:
    sheet(doc).Rows.getByIndex(1).IsVisible = False


@case(asks="hidden or filtered")
def hidden_column(doc: Document) -> None:
    sheet(doc).Columns.getByIndex(1).IsVisible = False


@case()
def empty_hidden_column(doc: Document) -> None:
    sheet(doc).Columns.getByIndex(2).IsVisible = False


@case(asks="hidden or filtered")
def filtered_row(doc: Document) -> None:
    rule = assign(cells(doc, "A1:B3").createFilterDescriptor(True), ContainsHeader=True)
    rule.FilterFields = (struct("sheet.TableFilterField", Operator="EQUAL", StringValue="Quay"),)
    cells(doc, "A1:B3").filter(rule)


@case(asks="text that is hidden")
def blank_format(doc: Document) -> None:
    cells(doc, "B2").NumberFormat = doc.model.NumberFormats.addNew(";;;", struct("lang.Locale"))


@case(asks="colour of its background")
def white_text(doc: Document) -> None:
    cells(doc, "A2").CharColor = 0xFFFFFF


@case()
def white_on_blue(doc: Document) -> None:
    assign(cells(doc, "A1:B1"), CharColor=0xFFFFFF, CellBackColor=0x000080)


@case(asks="cropped")
def cropped_image(doc: Document) -> None:
    image(doc)
    sheet(doc).DrawPage.getByIndex(0).GraphicCrop = struct("text.GraphicCrop", 0, 300, 0, 0)


@case(asks="cells that are hidden")
def value_under_merged_cells(doc: Document) -> None:
    cells(doc, "A2:B2").merge(True)


@case()
def merged_cells(doc: Document) -> None:
    cells(doc, "B1:C1").merge(True)


@case(asks="colour of its background")
def white_word(doc: Document) -> None:
    word = cells(doc, "A2").createTextCursor()
    word.gotoEnd(False)
    word.goLeft(3, True)
    word.CharColor = 0xFFFFFF


@case(asks="may lie over")
def cells_behind_a_white_shape(doc: Document) -> None:
    doc.shape(sheet(doc).DrawPage, "Rectangle", FillColor=0xFFFFFF, Position=struct("awt.Point", 0, 0))


@case(asks="may lie over")
def cells_behind_a_picture(doc: Document) -> None:
    cells(doc, "D22").String = "Pier"
    doc.shape(sheet(doc).DrawPage, "GraphicObject", Graphic=doc.picture())


@case(asks="may lie over")
def cells_behind_an_anchored_ellipse(doc: Document) -> None:
    cells(doc, "D42").String = "Pier"
    doc.shape(sheet(doc).DrawPage, "Ellipse", Anchor=cells(doc, "C40"))


@case(asks="may lie over")
def cells_behind_a_chart(doc: Document) -> None:
    cells(doc, "B12").String = "Pier"
    chart(doc)


@case()
def cells_all_round_a_picture(doc: Document) -> None:
    for name in "A22", "G22", "D16", "D29":
        cells(doc, name).String = "Pier"
    doc.shape(sheet(doc).DrawPage, "GraphicObject", Graphic=doc.picture())


@case("ods", asks="rows, columns or cells")
def hide_all(doc: Document) -> None:
    cells(doc, "A2").CellProtection = assign(cells(doc, "A2").CellProtection, IsHidden=True)
    sheet(doc).protect("")


@case()
def list_of_choices(doc: Document) -> None:
    rule = assign(cells(doc, "C2").Validation, Type="LIST")
    rule.setFormula1(f'"{SECRET}";"other"')
    cells(doc, "C2").Validation = rule


@case()
def blank_link(doc: Document) -> None:
    cells(doc, "C4").Formula = f'=IF(A4="";"";HYPERLINK("https://corp.example/{SECRET}"&A4;"open"))'


@case()
def drawn_once(doc: Document) -> None:
    cells(doc, "C2").Formula = '="No. "&RANDBETWEEN.NV(1;999999)'


@case("ods")
def computed_by_hand(doc: Document) -> None:
    cells(doc, "B4").Formula = "=SUM(B2:B3)"
    doc.model.calculateAll()
    doc.model.enableAutomaticCalculation(False)
    cells(doc, "B2").Value = 5000
