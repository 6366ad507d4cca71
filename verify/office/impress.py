"""Presentations. Each begins as one slide with a title."""
from typing import Any

from office import LAST_NAME, SECRET, Document, assign, cases_of, struct
from writer import CHART, FORMULA


def slide(doc: Document) -> Any:
    return doc.model.DrawPages.getByIndex(0)


def begin(doc: Document) -> None:
    slide(doc).Layout = 0
    slide(doc).getByIndex(0).String = "The plan"


def field(doc: Document, kind: str, **properties: Any) -> None:
    box = doc.shape(slide(doc), "Text", String="See ")
    box.insertTextContent(box.End, doc.make("text.TextField." + kind, **properties), False)


case = cases_of("impress", "odp pptx", begin)


@case()
def image(doc: Document) -> None:
    doc.shape(slide(doc), "GraphicObject", Graphic=doc.picture(), Name=SECRET, Description=SECRET)


@case()
def drawing(doc: Document) -> None:
    doc.shape(slide(doc), "GraphicObject", Graphic=doc.picture("drawing.svg"))


@case()
def sound(doc: Document) -> None:
    doc.shape(slide(doc), "Media", MediaURL=doc.sample("sound.wav"))


@case()
def chart(doc: Document) -> None:
    doc.shape(slide(doc), "OLE2", CLSID=CHART)


@case()
def formula(doc: Document) -> None:
    doc.shape(slide(doc), "OLE2", CLSID=FORMULA).Model.Formula = "a over b"


@case()
def table(doc: Document) -> None:
    doc.shape(slide(doc), "Table").Model.getCellByPosition(0, 0).String = "4,200"


@case()
def shapes(doc: Document) -> None:
    doc.shape(slide(doc), "Ellipse", String="§ € Łódź <&>", Name=SECRET)
    corners = tuple(struct("awt.Point", x, y) for x, y in ((0, 0), (900, 0), (500, 700)))
    doc.shape(slide(doc), "PolyPolygon", PolyPolygon=(corners,))


@case(held="comments")
def comment(doc: Document) -> None:
    """In a document that has no window, since with one LibreOffice now and then crashes here."""
    doc.close()
    doc.model = doc.office.service("presentation.PresentationDocument")
    doc.model.initNew()
    assign(slide(doc).createAndInsertAnnotation(), Author=LAST_NAME).TextRange.String = "Who signed?"


@case()
def hyperlink(doc: Document) -> None:
    field(doc, "URL", URL=f"https://corp.example/{SECRET}", Representation="the ledger")


@case()
def slide_number(doc: Document) -> None:
    field(doc, "PageNumber")


@case("odp")
def fixed_date(doc: Document) -> None:
    field(doc, "DateTime", IsDate=True, IsFixed=True, DateTime=struct("util.DateTime", Year=2020, Month=3, Day=4))


@case(asks=LAST_NAME)
def field_of_author(doc: Document) -> None:
    field(doc, "Author")


@case()
def field_of_file_name(doc: Document) -> None:
    doc.save(doc.office.folder / "original.odp")
    field(doc, "FileName", FileFormat=2)


@case()
def footer(doc: Document) -> None:
    assign(slide(doc), IsFooterVisible=True, FooterText="Confidential", IsPageNumberVisible=True)


@case()
def footer_switched_off(doc: Document) -> None:
    assign(slide(doc), IsFooterVisible=False, FooterText=SECRET)


@case()
def second_slide(doc: Document) -> None:
    doc.model.duplicate(slide(doc)).getByIndex(0).String = "The cost"


@case()
def form_control(doc: Document) -> None:
    doc.shape(slide(doc), "Control", Control=doc.make("form.component.CheckBox", Label="Paid", State=1))


@case(asks="hidden slides")
def hidden_slide(doc: Document) -> None:
    doc.model.duplicate(slide(doc)).Visible = False


@case(asks="speakers’ notes")
def notes(doc: Document) -> None:
    slide(doc).NotesPage.getByIndex(1).String = SECRET


@case(asks="hidden pictures or shapes")
def hidden_shape(doc: Document) -> None:
    doc.shape(slide(doc), "Custom", String="Draft", Visible=False, Printable=False)


@case(asks="cropped")
def cropped_image(doc: Document) -> None:
    doc.shape(slide(doc), "GraphicObject", Graphic=doc.picture(), GraphicCrop=struct("text.GraphicCrop", 0, 300, 0, 0))


@case(asks="off the slide")
def text_beside_the_slide(doc: Document) -> None:
    doc.shape(slide(doc), "Text", String="Draft", Position=struct("awt.Point", 40000, 0))


@case(asks="black shape")
def covered_text(doc: Document) -> None:
    doc.shape(slide(doc), "Rectangle", FillColor=0)


@case(asks="colour of its background")
def white_text(doc: Document) -> None:
    doc.shape(slide(doc), "Text", String=SECRET, CharColor=0xFFFFFF)


@case()
def white_on_blue(doc: Document) -> None:
    doc.shape(slide(doc), "Rectangle", String="Urgent", CharColor=0xFFFFFF, FillColor=0x000080)


@case()
def unused_master(doc: Document) -> None:
    doc.shape(slide(doc).MasterPage, "Text", String="Confidential")
    doc.shape(doc.model.MasterPages.insertNewByIndex(1), "Text", String=SECRET)


@case(asks="may lie over words or another picture (“" + SECRET)
def text_behind_a_white_shape(doc: Document) -> None:
    doc.shape(slide(doc), "Text", String=SECRET)
    doc.shape(slide(doc), "Rectangle", FillColor=0xFFFFFF)


@case(asks="may lie over")
def text_behind_a_turned_picture(doc: Document) -> None:
    doc.shape(slide(doc), "Text", String=SECRET)
    doc.shape(slide(doc), "GraphicObject", Graphic=doc.picture(), RotateAngle=18000)


@case(asks="may lie over")
def picture_behind_a_group(doc: Document) -> None:
    doc.shape(slide(doc), "GraphicObject", Graphic=doc.picture())
    members = doc.office.service("drawing.ShapeCollection")
    members.add(doc.shape(slide(doc), "Ellipse"))
    members.add(doc.shape(slide(doc), "Ellipse", Position=struct("awt.Point", 15000, 8000)))
    slide(doc).group(members)


@case()
def text_beside_and_on_a_picture(doc: Document) -> None:
    doc.shape(slide(doc), "Text", String="Before", Position=struct("awt.Point", 15000, 8000))
    doc.shape(slide(doc), "GraphicObject", Graphic=doc.picture())
    doc.shape(slide(doc), "Text", String="After", CharColor=0xFFFFFF)


@case()
def text_in_a_ring(doc: Document) -> None:
    doc.shape(slide(doc), "Text", String="Paid")
    doc.shape(slide(doc), "Ellipse", FillStyle="NONE")


@case(asks="colour of its background")
def nearly_blue_on_blue(doc: Document) -> None:
    doc.shape(slide(doc), "Rectangle", FillColor=0x000080)
    doc.shape(slide(doc), "Text", String=SECRET, CharColor=0x000484)


@case(asks="colour of its background")
def white_text_beside_a_picture(doc: Document) -> None:
    doc.shape(slide(doc), "GraphicObject", Graphic=doc.picture(), Position=struct("awt.Point", 15000, 8000))
    doc.shape(slide(doc), "Text", String=SECRET, CharColor=0xFFFFFF)


@case(asks="hidden pictures or shapes")
def master_switched_off(doc: Document) -> None:
    doc.shape(slide(doc).MasterPage, "Text", String=SECRET)
    slide(doc).IsBackgroundObjectsVisible = False


@case(asks="off the slide")
def group_beside_the_slide(doc: Document) -> None:
    members = doc.office.service("drawing.ShapeCollection")
    for y in 0, 5000:
        members.add(doc.shape(slide(doc), "Text", String="Draft", Position=struct("awt.Point", -12000, y)))
    slide(doc).group(members)


@case(asks="too small")
def tiny_letters(doc: Document) -> None:
    doc.shape(slide(doc), "Text", String=SECRET, CharHeight=2)


@case(asks="colour of its background")
def black_highlight(doc: Document) -> None:
    doc.shape(slide(doc), "Text", String=SECRET, CharColor=0, CharBackColor=0)
