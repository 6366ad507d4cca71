"""Drives a LibreOffice of its own, and lists the cases."""
import contextlib
import os
import signal
import subprocess
import threading
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import uno

# Where no reader sees it, and the user of the program.
SECRET, FIRST_NAME, LAST_NAME = "Tanglewood", "Jorun", "Quillfeather"
# Only so that a hang ends. A case takes about a second, and a run two minutes.
CASE_SECONDS, RUN_SECONDS = 240, 2400
OfficeError = uno.getClass("com.sun.star.uno.Exception")
FILTERS = dict(
    odt="writer8", docx="MS Word 2007 XML",
    ods="calc8", xlsx="Calc MS Excel 2007 XML",
    odp="impress8", pptx="Impress MS PowerPoint 2007 XML",
)


def struct(name: str, *values: Any, **fields: Any) -> Any:
    return uno.createUnoStruct("com.sun.star." + name, *values, **fields)


def options(**named: Any) -> tuple[Any, ...]:
    return tuple(struct("beans.PropertyValue", Name=name, Value=value) for name, value in named.items())


def assign(thing: Any, **properties: Any) -> Any:
    for name, value in properties.items():
        setattr(thing, name, value)
    return thing


class Office:
    def __init__(self, context: Any, folder: Path, group: int) -> None:
        self.context, self.folder, self.group = context, folder, group
        self.desktop = self.service("frame.Desktop")
        profile = self.service("configuration.ConfigurationProvider").createInstanceWithArguments(
            "com.sun.star.configuration.ConfigurationUpdateAccess", options(nodepath="/org.openoffice.UserProfile/Data")
        )
        assign(profile, givenname=FIRST_NAME, sn=LAST_NAME).commitChanges()

    def ended_if_it_hangs(self) -> contextlib.ExitStack:
        timer, watch = threading.Timer(CASE_SECONDS, os.killpg, (self.group, signal.SIGKILL)), contextlib.ExitStack()
        timer.start()
        watch.callback(timer.cancel)
        return watch

    def service(self, name: str) -> Any:
        return self.context.ServiceManager.createInstanceWithContext("com.sun.star." + name, self.context)

    def open(self, url: str) -> "contextlib.closing[Document]":
        model = self.desktop.loadComponentFromURL(url, "_blank", 0, options(Hidden=True))
        return contextlib.closing(Document(self, model))


@dataclass
class Document:
    office: Office
    model: Any

    def close(self) -> None:
        self.model.close(True)

    def make(self, kind: str, **properties: Any) -> Any:
        return assign(self.model.createInstance("com.sun.star." + kind), **properties)

    def press(self, command: str, **arguments: Any) -> None:
        frame, helper = self.model.CurrentController.Frame, self.office.service("frame.DispatchHelper")
        helper.executeDispatch(frame, ".uno:" + command, "", 0, options(**arguments))

    def save(self, file: Path) -> None:
        if self.model.supportsService("com.sun.star.text.TextDocument"):
            # A .docx gets the number of pages that Writer last counted, which it does when idle or when asked.
            _ = self.model.CurrentController.PageCount, self.model.CharacterCount
        self.model.storeAsURL(file.as_uri(), options(FilterName=FILTERS[file.suffix[1:]]))

    def sample(self, name: str) -> str:
        return (self.office.folder.parent / name).as_uri()

    def picture(self, name: str = "picture.png") -> Any:
        return self.office.service("graphic.GraphicProvider").queryGraphic(options(URL=self.sample(name)))

    def shape(self, page: Any, kind: str, **properties: Any) -> Any:
        shape = self.make(f"drawing.{kind}Shape")
        page.add(shape)
        assign(shape, Position=struct("awt.Point", 3000, 8000), Size=struct("awt.Size", 9000, 4000))
        return assign(shape, **properties)


@contextlib.contextmanager
def started(folder: Path) -> Iterator[Office]:
    pipe = f"pipe,name=office{os.urandom(6).hex()};urp;"
    profile = "-env:UserInstallation=" + (folder / "profile").as_uri()
    command = ["timeout", str(RUN_SECONDS), "soffice", "--headless", "--norestore", profile, "--accept=" + pipe]
    folder.mkdir(exist_ok=True)
    settings = dict(os.environ, HOME=str(folder), TMPDIR=str(folder), LC_ALL="C.UTF-8")
    process = subprocess.Popen(command, env=settings, stderr=subprocess.DEVNULL, start_new_session=True)
    resolver = uno.getComponentContext().ServiceManager.createInstance("com.sun.star.bridge.UnoUrlResolver")
    try:
        context = None
        while context is None:
            if process.poll() is not None:
                raise RuntimeError("LibreOffice did not start")
            time.sleep(0.2)
            with contextlib.suppress(uno.getClass("com.sun.star.connection.NoConnectException")):
                context = resolver.resolve(f"uno:{pipe}StarOffice.ComponentContext")
        yield Office(context, folder, process.pid)
    finally:
        with contextlib.suppress(ProcessLookupError):
            os.killpg(process.pid, signal.SIGKILL)
        process.wait()


Steps = Callable[[Document], Any]


@dataclass
class Case:
    """`asks` and `held` are words of what the owner must be told, if the copy needs consent or none can be made."""

    program: str
    ending: str
    begin: Steps
    steps: Steps
    asks: str
    held: str

    @property
    def name(self) -> str:
        return f"{self.steps.__name__}.{self.ending}"


CASES: list[Case] = []


def cases_of(program: str, endings: str, begin: Steps) -> Callable[..., Callable[[Steps], Steps]]:
    def case(only: str = endings, asks: str = "", held: str = "") -> Callable[[Steps], Steps]:
        def add(steps: Steps) -> Steps:
            CASES.extend(Case(program, ending, begin, steps, asks, held) for ending in only.split())
            return steps

        return add

    return case
