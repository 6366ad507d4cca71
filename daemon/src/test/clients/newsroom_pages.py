"""A whole conversation in headless Chromium. The source and the journalist never run at the same time.

The last argument names the half to play: first `send`, and then `answer` in the same folder.
"""

import contextlib
import http.server
import os
import re
import signal
import subprocess
import sys
import threading
import urllib.parse
import zipfile
from pathlib import Path

import cairo
import docx
import openpyxl
from newsroom_browser import Page, browser, invitation, journalist, launcher, open_newsroom, program, saved, source, testnet, unlock, work
from openpyxl.comments import Comment
from selenium.webdriver.common.by import By
from selenium.webdriver.common.keys import Keys

TIP = "The harbour contracts were signed before the tender opened.\nThe ledger shows who was paid."
MARKUP = "Yes, from January. <b>This</b> <img src=x> is only text."
REPLY = "Thank you. Is there anything from before March?"
UNSENT = "I have not made up my mind."
LATE = "I have found the March ledger."
AUTHOR = "Jo Bloggs"
QUESTIONS = work / "questions.txt"
PHRASE = work / "phrase"
FILES = tuple(work / name for name in ("jbloggs.png", "report.pdf", "accounts.xlsx", "ledger.db"))


def make_files():
    photo, report, accounts, ledger = FILES
    cairo.ImageSurface(cairo.FORMAT_RGB24, 8, 8).write_to_png(photo)
    tags = f"-Author={AUTHOR}", "-Model=Pixel 9", "-GPSLatitude=52.23", "-GPSLatitudeRef=N", "-GPSLongitude=21.01", "-GPSLongitudeRef=E"
    subprocess.run(["exiftool", "-q", "-overwrite_original", *tags, photo], check=True)
    with cairo.PDFSurface(report, 100, 100) as pdf:
        pdf.set_metadata(cairo.PDF_METADATA_AUTHOR, AUTHOR)
    workbook = openpyxl.Workbook()
    workbook.properties.creator = AUTHOR
    workbook.active["A1"] = "The accounts"
    workbook.save(accounts)
    QUESTIONS.write_text("Who signed them?\n" * 20_000)
    ledger.write_bytes(os.urandom(9_000_000))


def make_files_with_comments():
    memo, budget = work / "memo.docx", work / "budget.xlsx"
    document = docx.Document()
    document.core_properties.author = AUTHOR
    document.save(memo)
    with zipfile.ZipFile(memo, "a") as parts:
        parts.writestr("word/comments.xml", f'<w:comments xmlns:w="urn:w"><w:comment w:author="{AUTHOR}"/></w:comments>')
    workbook = openpyxl.Workbook()
    workbook.properties.creator = AUTHOR
    workbook.active["A1"].comment = Comment("Who approved this?", AUTHOR)
    workbook.save(budget)
    return memo, budget


def begin(page):
    page.press("main summary")
    page.look("source-start")
    page.type("#invitation", invitation[:-3])
    page.press("main form button")
    page.expect("That invitation cannot be used")
    assert page.value("#invitation") == invitation[:-3]
    page.look("source-mistyped-invitation")
    open_newsroom(page)
    assert "too small to keep you anonymous" in page.text() and "Ada Lindqvist" in page.text()
    page.look("source-newsroom")
    page.press("#first")
    page.expect("I have kept these words")
    phrase = page.find("#phrase").text
    page.look("source-phrase")
    page.press("#kept")
    page.press("main button")
    page.expect("Your message")
    assert phrase not in page.text()
    return phrase


def comments_hold_files_back(page, photo):
    """Leaving files out leaves no gap in the numbers of the rest."""
    page.attach(*make_files_with_comments())
    assert page.text().count("held back, because its comments") == 2 and page.text().count(AUTHOR) == 2, page.text()
    page.press("#send")
    page.expect("is held back, so nothing was sent")
    page.look("source-held-back")
    page.attach(photo)
    for left in 2, 1, 0:
        assert f"It will be called “file-{left + 1}.png”" in page.text(), page.text()
        page.press("#attached button")
        page.wait(lambda: len(page.all("#attached > li")) == left)


def enter_on_a_choice_does_nothing(page):
    page.press("#attached summary")
    page.assert_enter_posts_nothing("[name=own-name]")
    page.press("#attached summary")


def choices_outlast_a_reload(page: Page, photo: Path) -> None:
    """Or the page would send a cleaned copy to a journalist who had asked for the original."""
    page.press("#attached summary")
    page.press("[name=original]")
    served = "fetch(location.href, {}).then((answer) => answer.text()).then(arguments[0])"
    page.wait(lambda: re.search(r'name="original" value="\d+" checked', page.browser.execute_async_script(served)))
    page.browser.refresh()
    page.expect("The original will be sent")
    page.press("#send")
    page.expect(f"no longer has “{photo.name}”, so nothing was sent")
    page.attach(photo)
    assert len(page.all("#attached > li")) == 1 and page.find("[name=original]").is_selected(), page.text()
    assert "must be chosen again" not in page.find("#attached").text
    page.press("#attached button")
    page.wait(lambda: not page.all("#attached > li"))
    page.attach(photo)


def a_name_from_another_file_is_asked_about(page: Page) -> None:
    notes, row = work / "notes.txt", "[data-name='notes.txt']"
    notes.write_text(f"Ask {AUTHOR} for the key.")
    page.attach(notes)
    page.press("#send")
    page.expect("“notes.txt” is held back, so nothing was sent")
    assert f"removed from another of your files: “{AUTHOR}”" in page.find(row).text, page.text()
    assert not page.find(f"{row} [name=agreed]").is_selected()
    page.look("source-asked")
    page.press(f"{row} > button")
    page.wait(lambda: not page.all(row))


def first_visit(files):
    """The program is killed in mid-upload."""
    with source("--up-kbit", "2000") as page:
        phrase = begin(page)
        comments_hold_files_back(page, files[0])
        page.attach(files[0])
        assert "give away where you were, your name" in page.text(), page.text()
        page.type("#text", TIP)
        page.look("source-write")
        enter_on_a_choice_does_nothing(page)
        choices_outlast_a_reload(page, files[0])
        page.attach(*files[1:])
        assert page.text().count(AUTHOR) == 3, page.text()

        page.browser.refresh()
        page.expect("must be chosen again")
        assert page.value("#text") == TIP
        page.press("#send")
        page.expect("no longer has “ledger.db”, so nothing was sent")
        page.look("source-file-lost")
        page.attach(files[-1])
        page.press("#send")
        page.expect("“ledger.db” is held back, so nothing was sent")
        page.press("[name=agreed]")
        a_name_from_another_file_is_asked_about(page)
        page.press("#send")
        page.expect("Sending:")
        survives_a_network_change(page)
        page.press("#cancel")
        page.expect("Sending was cancelled")
        page.press("#send")
        page.wait(lambda: re.search(r"Sending: [\d.]+ [kM]B.* left", page.text()))
        page.look("source-sending")
        page.process.kill()
        page.process.wait()
        nothing_goes_to_whoever_takes_the_port(page)
        assert phrase not in page.browser.page_source and page.value("#text") == TIP
        page.look("source-ended")
        return phrase


def survives_a_network_change(page):
    """When a laptop changes networks, Chromium fails the requests that are under way, even on loopback."""
    page.browser.execute_script("""
        const real = fetch;
        const failing = ["step", "state"];
        window.failing = failing;
        window.fetch = (url, init) => url.startsWith(failing[0]) && failing.shift() ? Promise.reject(new TypeError()) : real(url, init);""")
    page.wait(lambda: page.browser.execute_script("return failing.length") == 0)


def nothing_goes_to_whoever_takes_the_port(page):
    page.expect("The program has ended")
    posted = []

    class Impostor(http.server.BaseHTTPRequestHandler):
        def do_POST(self):
            posted.append(self.path)
            self.send_error(404)

    with http.server.ThreadingHTTPServer(("127.0.0.1", urllib.parse.urlparse(page.url).port), Impostor) as impostor:
        threading.Thread(target=impostor.serve_forever, daemon=True).start()
        page.find("#text").send_keys("x" + Keys.BACKSPACE)
        page.browser.execute_async_script("setTimeout(arguments[0], 1000)")  # A draft would have been saved by now.
        impostor.shutdown()
    assert not posted


def come_back(page, phrase):
    open_newsroom(page)
    page.type("#phrase", phrase + Keys.ENTER)
    page.expect("Your message")


def others_watch_the_upload(page):
    """This tab, which has the files, is slow to hand over the first slice."""
    page.browser.execute_script("""
        const real = fetch;
        const watched = new Promise((resume) => window.resume = resume);
        window.fetch = async (url, init) => {
            if (url.includes("slice=")) {
                window.heldUp = true;
                await watched;
            }
            return real(url, init);
        };""")
    page.press("#send")
    page.wait(lambda: page.browser.execute_script("return window.heldUp"))
    first = page.browser.current_window_handle
    page.browser.switch_to.new_window("tab")
    page.browser.get(page.url)
    page.wait(lambda: page.find("#progress-text").text or page.find("#problem").is_displayed())
    page.browser.close()
    page.browser.switch_to.window(first)
    with browser() as another:
        another.get(page.url)
        watcher = Page(another, page.process, page.url)
        watcher.wait(lambda: watcher.find("#progress-text").text or watcher.find("#problem").is_displayed())
    page.browser.execute_script("resume()")
    page.wait(lambda: page.all("#receipt") or page.find("#problem").is_displayed())
    assert not page.find("#problem").is_displayed(), page.text()


def finish_upload(phrase, files):
    with source() as page:
        come_back(page, phrase)
        assert "You began to send 9.0 MB of files" in page.text(), page.text()
        page.look("source-unfinished")
        page.attach(*files)
        page.press("[name=agreed]")
        page.press("#send")
        page.expect("The text of your unfinished upload was not kept, so nothing was sent")
        page.browser.execute_script("arguments[0].value = 'x'.repeat(70000)", page.find("#text"))
        page.press("#send")
        page.expect("too long")
        assert len(page.value("#text")) == 70000
        page.type("#text", TIP)
        page.press("#check")
        page.wait(lambda: not page.find("#problem").is_displayed() and "One moment" not in page.text())
        others_watch_the_upload(page)
        page.expect("Two of the newsroom’s servers have confirmed it")
        assert re.search(r"file-1.png .*file-2.pdf .*file-3.xlsx .*file-4.bin \(9.0 MB, not cleaned\)", page.text()), page.text()
        assert "You began to send" not in page.text()
        page.look("source-receipt")
        page.quit()
        assert "your phrase of nine words, and the same invitation" in page.text()
        page.look("source-closed")


def lock_while_fetching(page):
    """The hosts are frozen as soon as the small files have arrived, so the large one stays unfinished."""
    page.type("#passphrase", "wrong" + Keys.ENTER)
    page.expect("not the passphrase")
    page.look("desk-unlock")
    with hosts_frozen_after_a_megabyte() as frozen:
        unlock(page)
        page.wait(frozen.is_set)
        page.wait(lambda: page.browser.title == "(1) Inbox" and "4 files" in page.text())
        page.press(".threads a")
        page.expect("Fetching its files")
        assert "Save file-3.xlsx" in page.text() and "Save file-4.bin" not in page.text(), page.text()
        page.look("desk-fetching")
        page.press("#lock")
        page.expect("It had not finished fetching files")
        page.look("desk-locked-while-fetching")


@contextlib.contextmanager
def hosts_frozen_after_a_megabyte():
    hosts = [int((testnet / key.stem / "pid").read_text()) for key in testnet.glob("*.host-key")]
    frozen, over = threading.Event(), threading.Event()

    def watch():
        while not any(part.stat().st_size > 1 << 20 for part in (testnet / "desk").glob("*/*.part")):
            if over.wait(0.002):
                return
        for host in hosts:
            os.kill(host, signal.SIGSTOP)
        frozen.set()

    watcher = threading.Thread(target=watch)
    watcher.start()
    try:
        yield frozen
    finally:
        over.set()
        watcher.join()
        for host in hosts:
            os.kill(host, signal.SIGCONT)


def keeps_a_draft_whose_request_is_slow(page):
    """A browser drops the requests of a page that it leaves, unless they are marked to outlast it."""

    def type_until_a_request_is_held_up(draft):
        page.browser.execute_script("""
            const real = fetch;
            window.fetch = async (url, init) => {
                if (url.startsWith("draft") && !init.keepalive && init.body.get("text") === arguments[0]) {
                    window.heldUp = true;
                    await new Promise((resume) => setTimeout(resume, 1000));
                }
                return real(url, init);
            };""", draft)
        page.type("#text", draft)
        page.wait(lambda: page.browser.execute_script("return window.heldUp"))

    type_until_a_request_is_held_up(UNSENT)
    page.press("nav a")
    page.expect("Draft")
    page.press(".threads a")
    page.expect(TIP)
    assert page.value("#text") == UNSENT
    type_until_a_request_is_held_up(REPLY)
    page.browser.refresh()
    page.wait(lambda: page.value("#text") == REPLY or page.browser.refresh())


def keeps_a_draft_that_is_typed_without_a_pause(page):
    page.browser.execute_script("""
        const box = document.getElementById("text");
        const typing = setInterval(() => {
            box.value += "x";
            box.dispatchEvent(new Event("input"));
        }, 20);
        const real = fetch;
        window.fetch = (url, init) => {
            if (url.startsWith("draft")) {
                clearInterval(typing);
                window.savedWhileTyping = true;
            }
            return real(url, init);
        };""")
    page.wait(lambda: page.browser.execute_script("return window.savedWhileTyping"))


def keeps_what_is_typed_while_the_program_is_silent(page, draft):
    """The page reloads itself once the program answers again, but not before a save has succeeded."""
    page.browser.execute_script("""
        const real = fetch;
        window.silent = true;
        window.saves = 0;
        window.fetch = (url, init) => silent || (url.startsWith("draft") && saves++ === 0) ? Promise.reject(new TypeError()) : real(url, init);
        const box = document.getElementById("text");
        box.value = arguments[0];
        box.dispatchEvent(new Event("input"));""", draft)
    page.expect("is not answering")
    page.browser.execute_script("silent = false")
    page.wait(lambda: page.all("#send"))
    page.expect("Send")
    assert page.value("#text") == draft, page.value("#text")


def updates_itself_after_a_failed_request(page):
    page.browser.execute_script("""
        const real = fetch;
        window.updates = 0;
        window.fetch = async (url, init) => {
            if (init.headers?.Automatic && window.updates++ === 0) throw new TypeError();
            const response = await real(url, init);
            return url === "state" ? Response.json({ ...await response.json(), version: "changed" }) : response;
        };""")
    page.wait(lambda: page.browser.execute_script("return updates") > 1)


def answer(files):
    with journalist() as page:
        lock_while_fetching(page)
        unlock(page)
        page.press(".threads a")
        page.expect(TIP)
        page.expect("Save file-4.bin")
        assert page.text().count("kB cleaned") + page.text().count("bytes cleaned") == 3, page.text()
        assert not page.all("img, iframe, embed, object")
        copies = [saved / f"file-{number}.{ending}" for number, ending in enumerate(("png", "pdf", "xlsx", "bin"), 1)]
        for copy in copies:
            page.browser.find_element(By.LINK_TEXT, f"Save {copy.name}").click()
            page.wait(copy.exists)
        check_saved(files, copies)
        page.type("#text", REPLY)
        page.press("nav a")
        page.expect("Draft")
        page.press(".threads a")
        page.expect(TIP)
        assert page.value("#text") == REPLY
        keeps_what_is_typed_while_the_program_is_silent(page, UNSENT)
        keeps_a_draft_that_is_typed_without_a_pause(page)
        keeps_a_draft_whose_request_is_slow(page)
        page.attach(QUESTIONS)
        enter_on_a_choice_does_nothing(page)
        page.press("#send")
        page.expect("Two hosts have confirmed it")
        assert page.value("#text") == ""
        page.expect("Save file-1.txt")
        updates_itself_after_a_failed_request(page)
        page.look("desk-thread")
        page.press("nav a")
        page.expect("Inbox")
        page.press("#lock")
        page.expect("Your desk is locked")
        page.assert_back_shows_none_of("harbour", REPLY)


def metadata(file):
    """By exiftool, which misses the author of some office files, and by reading the parts of those."""
    found = subprocess.run(["exiftool", file], capture_output=True, text=True, check=True).stdout
    parts = zipfile.ZipFile(file) if zipfile.is_zipfile(file) else None
    return found + "".join(parts.read(name).decode() for name in parts.namelist()) if parts else found


def check_saved(files, copies):
    assert copies[-1].read_bytes() == files[-1].read_bytes()
    assert "GPS" in metadata(files[0])
    for file, copy in zip(files[:-1], copies):
        assert AUTHOR in metadata(file) and not re.search(f"{AUTHOR}|GPS", metadata(copy)), file
    assert openpyxl.load_workbook(copies[2]).active["A1"].value == "The accounts"


def read_reply(phrase):
    with source() as page:
        open_newsroom(page)
        mistyped = re.sub(r"^(\w+ \w+ \w+)", r"\1x", phrase)
        page.type("#phrase", mistyped + Keys.ENTER)
        page.expect("Word 3 of the phrase")
        assert page.value("#phrase") == mistyped
        page.look("source-mistyped-phrase")
        page.type("#phrase", phrase + Keys.ENTER)
        page.expect(REPLY)
        assert "Ada Lindqvist," in page.text()
        page.look("source-replies")
        page.browser.find_element(By.LINK_TEXT, "Save file-1.txt").click()
        page.wait((saved / "file-1.txt").exists)
        assert (saved / "file-1.txt").read_bytes() == QUESTIONS.read_bytes()
        keeps_what_is_typed_while_the_program_is_silent(page, UNSENT)
        page.type("#text", MARKUP)
        page.press("#send")
        page.wait(lambda: "It had no files" in page.find("#receipt").text)
        page.expect("It had no files")
        page.type("#text", UNSENT)
        page.attach(QUESTIONS)
        enter_on_a_choice_does_nothing(page)
        page.press("article summary")
        page.press("article button")
        page.expect("No reply is waiting")
        assert page.value("#text") == UNSENT
        page.quit(confirm=True)
        page.assert_back_shows_none_of(phrase[-20:], REPLY, UNSENT)


def delete(phrase):
    """The source writes again while the journalist is being asked, so the first try deletes nothing."""
    with journalist() as page:
        unlock(page)
        page.expect("1 unread")
        page.press(".threads a")
        page.expect(MARKUP)
        page.press("#delete")
        page.expect("permanently")
        page.look("desk-delete")
        send = launcher, "tip", "send", invitation, "--message", LATE, "--testnet", "--bootstrap", testnet / "bootstrap"
        subprocess.run(send, env=dict(os.environ, HOLLOWMERE_PHRASE=phrase), check=True, capture_output=True)
        page.press("#confirm")
        page.expect("Threads erased from this computer: 0")
        page.press(".threads a")
        page.expect(LATE)
        assert TIP in page.text()
        page.press("#delete")
        page.expect("permanently")
        page.press("#confirm")
        page.expect("There are no messages")
        page.look("desk-empty")
        page.quit()


def published_page():
    """And the warning for a source whose program knows no routers but those of the invitation."""
    folder, routers = work / "admin", work / "routers"
    routers.write_text((testnet / "bootstrap").read_text().splitlines()[-1])
    for command in ["init", "The Courier"], ["invite", "--routers", routers], ["page", "--download", "https://example.org/hollowmere"]:
        subprocess.run([launcher, "newsroom", *command, "--dir", folder], check=True, stdout=subprocess.DEVNULL)
    with program("tip", "open", "--testnet") as page:
        page.browser.get((folder / "tips.html").as_uri())
        published = page.find(".invitation").text
        page.look("newsroom-page")
        page.browser.get(page.url)
        page.type("#invitation", published)
        page.press("main form button")
        page.expect("it may be a trap")
        page.look("source-routers")


def send():
    published_page()
    make_files()
    words = first_visit(FILES)
    finish_upload(words, FILES)
    PHRASE.write_text(words)


def answer_and_delete():
    answer(FILES)
    read_reply(PHRASE.read_text())
    delete(PHRASE.read_text())


{"send": send, "answer": answer_and_delete}[sys.argv[6]]()
