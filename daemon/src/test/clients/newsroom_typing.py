"""What a source or a journalist has typed or chosen outlasts mistakes, other tabs and a page's own updates."""

import re

import openpyxl
from newsroom_browser import Page, invitation, journalist, source, unlock, work
from selenium.webdriver.common.keys import Keys

CARD = "hollowmere-bridge:cutshort"
FIRST, SECOND = "The quay was never built.", "Ask who paid for it."


def new_tab(page: Page, address: str) -> str:
    page.browser.switch_to.new_window("tab")
    page.browser.get(address)
    page.expect("Hollowmere")
    return str(page.browser.current_window_handle)


def served(page: Page) -> str:
    script = "fetch(location.href, {headers: {Automatic: 'yes'}}).then((answer) => answer.text()).then(arguments[0])"
    return str(page.browser.execute_async_script(script))


def assert_shows_the_card(page: Page) -> None:
    assert page.find("#bridges").is_displayed() and page.value("#bridges") == CARD, page.text()


def keeps_the_bridge(page: Page) -> None:
    first = page.browser.current_window_handle
    older = new_tab(page, page.url)
    page.browser.switch_to.window(first)
    page.press("main summary")
    page.type("#bridges", CARD)
    page.wait(lambda: CARD in served(page))
    page.browser.refresh()
    assert_shows_the_card(page)
    page.type("#invitation", invitation[:40] + ("b" if invitation[40] == "a" else "a") + invitation[41:])
    page.press("main form button")
    page.expect("a part is missing or mistyped")
    assert_shows_the_card(page)
    page.look("source-bridge-kept")
    page.browser.switch_to.window(older)
    page.type("#invitation", invitation)
    page.press("main form button")
    page.expect("Line 1 of what you pasted")
    assert_shows_the_card(page)
    page.find("#bridges").clear()


def answers_an_early_continue(page: Page) -> None:
    page.press("main form button")
    page.expect("Time left")
    page.press("#call")
    page.expect("The wait is not over yet")
    page.look("source-too-early")
    page.press("main summary")
    page.press("#now")
    page.expect("The Testnet Courier")


def start_writing(page: Page) -> str:
    page.press("#first")
    page.expect("I have kept these words")
    phrase = str(page.find("#phrase").text)
    page.press("#kept")
    page.press("main button")
    page.expect("Your message")
    return phrase


def offers_an_unused_phrase_for_correction(page: Page) -> str:
    phrase = start_writing(page)
    page.press("#other-phrase")
    page.expect("Been here before?")
    page.type("#phrase", phrase + Keys.ENTER)
    page.expect("Nothing is stored under this phrase")
    page.press("#other-phrase")
    page.expect("Been here before?")
    assert page.value("#phrase") == phrase
    page.find("#phrase").send_keys(Keys.ENTER)
    page.expect("Your message")
    return phrase


def takes_back_what_is_no_longer_true(page: Page, phrase: str) -> None:
    page.press("#send")
    page.expect("There is nothing to send")
    page.type("#text", f"My phrase is {phrase}")
    assert "nothing to send" not in page.text()
    page.press("#send")
    page.expect("Your message has a phrase in it")
    page.look("source-phrase-in-message")
    page.type("#text", "x" + Keys.BACKSPACE)
    workbook = openpyxl.Workbook()
    workbook.create_sheet("Real figures").sheet_state = "hidden"
    workbook.save(work / "figures.xlsx")
    page.attach(work / "figures.xlsx")
    page.press("#send")
    page.expect("so nothing was sent")
    advice = page.find("#problem").text
    assert "Send it all the same" in advice and "original" not in advice, advice
    page.press("[name=agreed]")
    assert "held back" not in page.text() and "You have agreed" in page.text(), page.text()
    assert "Real figures" in page.text(), page.text()
    page.look("source-agreed")
    page.press("#attached > li > button")
    page.wait(lambda: not page.all("#attached > li"))


def keeps_the_text_of_two_tabs(page: Page) -> None:
    """The second tab does not learn of the first one's text before it has its own."""
    first = page.browser.current_window_handle
    second = new_tab(page, page.browser.current_url)
    page.browser.execute_script("""
        const real = fetch;
        window.fetch = (url, init) => url.startsWith("text") ? Promise.reject(new TypeError()) : real(url, init);""")
    page.browser.switch_to.window(first)
    page.type("#text", FIRST)
    page.wait(lambda: FIRST in served(page))
    page.browser.switch_to.window(second)
    assert page.value("#text") == ""
    page.browser.execute_script("arguments[0].value = arguments[1]", page.find("#text"), SECOND)
    page.press("#send")
    page.expect("has been changed in another window, so nothing was sent")
    page.browser.close()
    page.browser.switch_to.window(first)
    page.wait(lambda: page.value("#text") == f"{FIRST}\n\n{SECOND}")
    page.type("#text", FIRST)
    page.press("#send")
    page.wait(lambda: "Sent." in page.find("#receipt").text)
    assert page.value("#text") == ""


def keeps_a_search(page: Page) -> None:
    page.wait(lambda: FIRST in page.text())
    page.type("#query", "quay")
    page.press("#check")
    page.wait(lambda: page.all("#clear"))
    assert page.value("#query") == "quay" and len(page.all(".threads > li")) == 1, page.text()


def keeps_marks_and_a_new_name(page: Page) -> None:
    page.press(".threads a")
    page.expect("Your reply")
    assert re.search(r"\bNew\b", page.text())
    page.press("#rename")
    page.type("#name", "Harbour")
    page.press("#star")
    page.wait(lambda: page.find("#star").get_attribute("aria-pressed") == "true")
    assert page.find("#name").is_displayed() and page.value("#name") == "Harbour"
    page.browser.execute_async_script("""
        const done = arguments[0];
        import("./page.js")
            .then(async ({ update }) => update(await fetch(location.href), "[data-automatic]"))
            .then(done);""")
    assert len(re.findall(r"\bNew\b", page.text())) == 1, page.text()
    page.look("desk-renaming")
    page.find("#name").send_keys(Keys.ENTER)
    page.wait(lambda: page.find("h1").text == "Harbour")


def main() -> None:
    with source("--wait") as page:
        keeps_the_bridge(page)
        answers_an_early_continue(page)
        takes_back_what_is_no_longer_true(page, offers_an_unused_phrase_for_correction(page))
        keeps_the_text_of_two_tabs(page)
    with journalist() as page:
        unlock(page)
        keeps_a_search(page)
        keeps_marks_and_a_new_name(page)
        keeps_the_text_of_two_tabs(page)


main()
