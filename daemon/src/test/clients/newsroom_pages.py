"""A whole conversation in headless Chromium. The source and the journalist never run at the same time.

Usage: newsroom_pages.py LAUNCHER TESTNET WORK SCREENSHOTS
"""

import contextlib
import os
import re
import subprocess
import sys
import zipfile
from pathlib import Path

import cairo
from selenium import webdriver
from selenium.common.exceptions import WebDriverException
from selenium.webdriver.chrome.service import Service
from selenium.webdriver.common.by import By
from selenium.webdriver.common.keys import Keys
from selenium.webdriver.support.ui import WebDriverWait

launcher, testnet, work, screenshots = (Path(argument) for argument in sys.argv[1:])
invitation = (testnet / "invitation").read_text().strip()
TIP = "The harbour contracts were signed before the tender opened.\nThe ledger shows who was paid."
MARKUP = "Yes, from January. <b>This</b> <img src=x> is only text."
REPLY = "Thank you. Is there anything from before March?"
AUTHOR = "Jo Bloggs"

# Each control has a name, each page one heading and a language, and nothing comes from elsewhere.
AUDIT = """
const unnamed = [...document.querySelectorAll("input:not([type=hidden]), textarea, button, a, progress")]
    .filter(e => !(e.labels?.length || e.getAttribute("aria-labelledby") || (!e.labels?.length && e.matches("a, button") && e.textContent.trim())));
const foreign = performance.getEntriesByType("resource").filter(r => !r.name.startsWith(location.origin));
return [...unnamed.map(e => e.outerHTML), ...foreign.map(r => r.name),
    ...(document.querySelectorAll("h1").length == 1 && document.documentElement.lang ? [] : ["heading or language"])];
"""


class Page:
    def __init__(self, browser):
        self.browser = browser

    def find(self, selector):
        return self.browser.find_element(By.CSS_SELECTOR, selector)

    def text(self):
        return self.find("main").text

    def wait(self, condition):
        return WebDriverWait(self.browser, 150, 0.05, [WebDriverException]).until(lambda _: condition())

    def expect(self, words):
        try:
            self.wait(lambda: words in self.text())
        except WebDriverException:
            sys.exit(f"No '{words}' in:\n{self.text()}")

    def type(self, selector, text):
        self.find(selector).clear()
        self.find(selector).send_keys(text)

    def press(self, selector):
        """By keyboard."""
        self.find(selector).send_keys(Keys.ENTER)

    def look(self, name):
        faults = self.browser.execute_script(AUDIT)
        assert not faults, (name, faults)
        self.browser.set_window_size(860, 600)
        margin = self.browser.execute_script("return outerHeight - innerHeight")
        self.browser.set_window_size(860, self.browser.execute_script("return document.body.scrollHeight") + margin)
        self.browser.save_screenshot(str(screenshots / f"{name}.png"))


@contextlib.contextmanager
def program(*arguments):
    """Runs a command with an empty home, which must stay empty, and shows its page in a new browser."""
    home = work / f"home-{len(list(work.glob('home-*')))}"
    home.mkdir()
    environment = dict(os.environ, HOME=home, HOLLOWMERE_JAVA_OPTS=f"-Duser.home={home} -Djava.io.tmpdir={home}")
    process = subprocess.Popen([launcher, *arguments, "--no-browser"], env=environment, cwd=home, stdout=subprocess.PIPE, text=True)
    options = webdriver.ChromeOptions()
    for option in "--headless=new", "--no-sandbox", "--disable-background-networking", "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1":
        options.add_argument(option)
    options.add_experimental_option("prefs", {"download.default_directory": str(work / "saved")})
    try:
        with webdriver.Chrome(service=Service("/usr/bin/chromedriver"), options=options) as browser:
            browser.get(next(line.strip() for line in process.stdout if "http://" in line))
            page = Page(browser)
            yield page
            page.press("footer button")
            page.expect("The program has ended")
            page.look("closed")
        assert process.wait(30) == 0
    finally:
        process.kill()
    assert not list(home.iterdir())


def source():
    return program("tip", "open", "--testnet", "--bootstrap", testnet / "bootstrap")


def journalist():
    return program("desk", "open", "--data", testnet / "desk")


def make_files():
    photo, report, minutes, ledger = (work / name for name in ("photo.png", "report.pdf", "minutes.odt", "ledger.db"))
    cairo.ImageSurface(cairo.FORMAT_RGB24, 8, 8).write_to_png(photo)
    subprocess.run(["exiftool", "-q", "-overwrite_original", f"-Author={AUTHOR}", "-Model=Pixel 9", photo], check=True)
    with cairo.PDFSurface(report, 100, 100) as pdf:
        pdf.set_metadata(cairo.PDF_METADATA_AUTHOR, AUTHOR)
    with zipfile.ZipFile(minutes, "w") as odt:
        odt.writestr("mimetype", "application/vnd.oasis.opendocument.text")
        odt.writestr("content.xml", "<document>The minutes</document>")
        odt.writestr("meta.xml", f'<meta xmlns:dc="http://purl.org/dc/elements/1.1/"><dc:creator>{AUTHOR}</dc:creator></meta>')
    ledger.write_bytes(os.urandom(9_000_000))
    return photo, report, minutes, ledger


def open_newsroom(page):
    page.type("#invitation", invitation)
    page.press("form button")
    page.expect("The Testnet Courier")


def unlock(page):
    page.type("#passphrase", "testnet" + Keys.ENTER)
    page.expect("Inbox")


def first_visit(files):
    with source() as page:
        page.press("summary")
        page.look("source-start")
        page.type("#invitation", invitation[:-3])
        page.press("form button")
        page.expect("not a whole invitation")
        assert page.find("#invitation").get_property("value") == invitation[:-3]
        page.look("source-mistyped-invitation")
        open_newsroom(page)
        assert "too small to hide in" in page.text() and "Ada Lindqvist" in page.text()
        page.look("source-newsroom")
        page.press("#first")
        page.expect("Your phrase\n")
        phrase = page.find("p#phrase").text

        page.find("#files").send_keys("\n".join(map(str, files)))
        page.expect("not understood")
        assert page.text().count(AUTHOR) == 3, page.text()
        page.browser.execute_script("arguments[0].value = 'x'.repeat(70000)", page.find("#text"))
        page.press("#send")
        page.expect("too long")
        assert len(page.find("#text").get_property("value")) == 70000
        page.look("source-too-long")
        page.type("#text", TIP)
        page.browser.execute_script("document.getElementById('problem').hidden = true")
        page.look("source-write")
        page.press("#send")
        page.wait(lambda: "Sending:" in page.text() or "Sent." in page.text())
        page.look("source-sending")
        page.expect("Two of the newsroom’s servers have confirmed it")
        assert phrase in page.text()
        page.look("source-receipt")
        return phrase


def answer(files):
    with journalist() as page:
        page.type("#passphrase", "wrong" + Keys.ENTER)
        page.expect("not the passphrase")
        page.look("desk-unlock")
        unlock(page)
        page.wait(lambda: page.browser.refresh() or "1 unread" in page.text())
        page.look("desk-inbox")
        page.press("tbody a")
        page.expect(TIP)
        page.wait(lambda: page.browser.refresh() or "Save ledger.db" in page.text())
        assert not page.browser.find_elements(By.CSS_SELECTOR, "img, iframe, embed, object")
        for file in files:
            page.browser.find_element(By.LINK_TEXT, f"Save {file.name}").click()
            page.wait((work / "saved" / file.name).exists)
        check_saved(*(work / "saved" / file.name for file in files))
        page.type("#text", REPLY)
        page.press("#send")
        page.expect("Two hosts have confirmed it")
        page.look("desk-thread")


def exiftool(file):
    return subprocess.run(["exiftool", file], capture_output=True, text=True, check=True).stdout


def check_saved(photo, report, minutes, ledger):
    assert ledger.read_bytes() == (work / ledger.name).read_bytes()
    for file in photo, report:
        assert AUTHOR in exiftool(work / file.name) and AUTHOR not in exiftool(file), file
    assert zipfile.ZipFile(minutes).namelist() == ["mimetype", "content.xml"]
    assert b"The minutes" in zipfile.ZipFile(minutes).read("content.xml")


def second_visit(phrase):
    with source() as page:
        open_newsroom(page)
        mistyped = re.sub(r"^(\w+ \w+ \w+)", r"\1x", phrase)
        page.type("#phrase", mistyped + Keys.ENTER)
        page.expect("Word 3 of the phrase")
        assert page.find("#phrase").get_property("value") == mistyped
        page.look("source-mistyped-phrase")
        page.type("#phrase", phrase + Keys.ENTER)
        page.expect(REPLY)
        assert "Ada Lindqvist," in page.text()
        page.look("source-replies")
        page.type("#text", MARKUP)
        page.press("article button")
        page.expect("no replies")
        page.press("#send")
        page.expect("have confirmed it")


def delete():
    with journalist() as page:
        unlock(page)
        page.wait(lambda: page.browser.refresh() or "1 unread" in page.text())
        page.press("tbody a")
        page.expect(MARKUP)
        page.press("#delete")
        page.expect("for good")
        page.look("desk-delete")
        page.press("#confirm")
        page.expect("There are no messages")
        page.look("desk-empty")
        page.press("#lock")
        page.expect("Your desk is locked")


screenshots.mkdir(parents=True, exist_ok=True)
attachments = make_files()
words = first_visit(attachments)
answer(attachments)
second_visit(words)
delete()
print("The conversation is over.")
