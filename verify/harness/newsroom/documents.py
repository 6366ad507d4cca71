"""Files whose hidden details name their owner, and a search for that name which does not use the product's readers."""

import contextlib
import gzip
import io
import struct
import subprocess
import tarfile
import zipfile
from collections.abc import Callable
from pathlib import Path

NAME = "Bloggs"


def make_documents(folder: Path) -> list[Path]:
    import cairo
    import docx
    import gi
    import openpyxl

    gi.require_version("GdkPixbuf", "2.0")
    from gi.repository import GdkPixbuf

    folder.mkdir()

    def put(name: str, data: bytes) -> None:
        (folder / name).write_bytes(data)

    def get(name: str) -> bytes:
        return (folder / name).read_bytes()

    for kind, name in ("jpeg", "photo.jpg"), ("png", "photo.png"), ("tiff", "scan.tiff"):
        (picture := GdkPixbuf.Pixbuf.new(GdkPixbuf.Colorspace.RGB, False, 8, 16, 16)).fill(0x336699FF)
        picture.savev(str(folder / name), kind, [], [])
        subprocess.run(
            [
                "exiftool",
                "-q",
                "-overwrite_original",
                f"-Artist={NAME}",
                f"-XMP:Creator={NAME}",
                "-GPSLatitude=52.23",
                folder / name,
            ],
            check=True,
        )
    put("trailer.jpg", get("photo.jpg") + f"SEFH owner={NAME} SEFT".encode())
    put("photo.txt", get("photo.jpg"))
    with cairo.PDFSurface(str(folder / "report.pdf"), 100, 100) as pdf:
        pdf.set_metadata(cairo.PDF_METADATA_AUTHOR, NAME)
    put("late-header.pdf", b"\r\n" + get("report.pdf"))

    def word(name: str, edit: Callable[[str, str], str] = lambda part, text: text, picture: bool = False) -> None:
        document = docx.Document()
        document.core_properties.author = NAME
        document.add_paragraph("The memo")
        if picture:
            document.add_picture(io.BytesIO(get("photo.jpg")))
        document.save(made := io.BytesIO())
        with zipfile.ZipFile(made) as old, zipfile.ZipFile(folder / name, "w") as new:
            for part in old.namelist():
                new.writestr(
                    part, edit(part, old.read(part).decode()) if part.endswith((".xml", ".rels")) else old.read(part)
                )

    word("memo.docx")
    word("with-photo.docx", picture=True)
    word(
        "picture-path.docx",
        lambda _, text: text.replace("<wp:docPr ", f'<wp:docPr descr="C:\\Users\\{NAME}\\Pictures\\1.jpg" '),
        picture=True,
    )
    word(
        "tracked.docx",
        lambda _, text: text.replace(
            "<w:r><w:t>The memo</w:t></w:r>",
            f'<w:ins w:id="1" w:author="{NAME}"><w:r><w:t>The memo</w:t></w:r></w:ins>',
        ),
    )
    word(
        "tracked-format.docx",
        lambda _, text: text.replace(
            "<w:r><w:t>The memo",
            f'<w:r><w:rPr><w:b/><w:rPrChange w:id="1" w:author="{NAME}"><w:rPr/></w:rPrChange></w:rPr><w:t>The memo',
        ),
    )
    link = (
        '<Relationship Id="rId99" Type="http://schemas.openxmlformats.org/officeDocument/2006/relationships/image"'
        f' Target="file:///C:/Users/{NAME}/1.png" TargetMode="External"/>'
    )
    word(
        "linked.docx",
        lambda part, text: (
            text.replace("</Relationships>", link + "</Relationships>")
            if part == "word/_rels/document.xml.rels"
            else text
        ),
    )
    workbook = openpyxl.Workbook()
    workbook.properties.creator, workbook.active["A1"] = NAME, "The accounts"
    workbook.save(folder / "accounts.xlsx")

    with zipfile.ZipFile(folder / "photos.zip", "w") as archive:
        archive.writestr("a.jpg", get("photo.jpg"))
        archive.comment = NAME.encode()
    with zipfile.ZipFile(folder / "disguised.zip", "w") as archive:
        archive.writestr("a.txt", get("photo.jpg"))
    with zipfile.ZipFile(folder / "memos.zip", "w") as archive:
        archive.writestr("a.docx", get("tracked-format.docx"))
    with tarfile.open(folder / "photos.tar.gz", "w:gz") as tar:
        (entry := tarfile.TarInfo("a.jpg")).size, entry.uname = len(get("photo.jpg")), NAME
        tar.addfile(entry, io.BytesIO(get("photo.jpg")))

    def box(brand: bytes) -> bytes:
        return struct.pack(">I", 24) + b"ftyp" + brand + bytes(4) + brand + b"mif1" + NAME.encode() * 9

    put("phone.heic", box(b"heic"))
    put("film.mp4", box(b"mp42"))
    put("old.doc", bytes.fromhex("d0cf11e0a1b11ae1") + bytes(504) + NAME.encode())
    put("letter.rtf", rb"{\rtf1{\info{\author %s}}Text}" % NAME.encode())
    put(
        "drawing.svg",
        '<svg xmlns="http://www.w3.org/2000/svg" width="9" height="9">'
        f'<metadata>{NAME}</metadata><rect width="5" height="5"/></svg>'.encode(),
    )
    put(
        "page.html",
        f'<html><head><meta name="author" content="{NAME}"/></head><body><p>Text</p></body></html>'.encode(),
    )
    put(f"notes.{NAME}", b"Only text")
    return sorted(folder.iterdir())


def names_its_owner(data: bytes) -> bool:
    if any(NAME.encode(code) in data for code in ("ascii", "utf-16-le", "utf-16-be")):
        return True
    with contextlib.suppress(Exception):
        with zipfile.ZipFile(io.BytesIO(data)) as parts:
            return any(names_its_owner(parts.read(part)) for part in parts.namelist())
    with contextlib.suppress(Exception):
        return names_its_owner(gzip.decompress(data))
    return NAME.encode() in subprocess.run(["exiftool", "-"], input=data, capture_output=True).stdout
