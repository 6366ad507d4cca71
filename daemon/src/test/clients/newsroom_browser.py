"""Runs the source's or the journalist's program, and drives its pages in headless Chromium.

A script that imports this takes the arguments LAUNCHER TESTNET WORK SCREENSHOTS AXE.
"""

import contextlib
import os
import subprocess
import sys
import threading
import time
import traceback
from pathlib import Path

from selenium import webdriver
from selenium.common.exceptions import WebDriverException
from selenium.webdriver.chrome.service import Service
from selenium.webdriver.common.by import By
from selenium.webdriver.common.keys import Keys
from selenium.webdriver.support.ui import WebDriverWait

launcher, testnet, work, screenshots, axe = (Path(argument) for argument in sys.argv[1:6])
invitation = (testnet / "invitation").read_text().strip()
saved = work / "saved"
screenshots.mkdir(parents=True, exist_ok=True)


def print_position():
    """The test cuts a script off after three minutes, and shows what it has printed. faulthandler's timer can crash it."""
    while True:
        time.sleep(55)
        traceback.print_stack(sys._current_frames()[threading.main_thread().ident])


threading.Thread(target=print_position, daemon=True).start()

# axe-core finds nothing, nothing comes from elsewhere, and nothing is wider than the window.
AUDIT = """
const done = arguments[0];
const foreign = performance.getEntriesByType("resource").filter(r => !r.name.startsWith(location.origin)).map(r => r.name);
const wide = document.documentElement.scrollWidth > document.documentElement.clientWidth ? ["too wide"] : [];
axe.run({ preload: false }).then(({ violations }) => done([...foreign, ...wide, ...violations.map(v => `${v.id}: ${v.nodes[0].html}`)]));
"""


class Page:
    def __init__(self, browser, process, url):
        self.browser, self.process, self.url = browser, process, url

    def find(self, selector):
        return self.browser.find_element(By.CSS_SELECTOR, selector)

    def all(self, selector):
        return self.browser.find_elements(By.CSS_SELECTOR, selector)

    def text(self):
        return self.find("body").text

    def value(self, selector):
        return self.find(selector).get_property("value")

    def wait(self, condition):
        try:
            return WebDriverWait(self.browser, 150, 0.05, [WebDriverException]).until(lambda _: condition())
        except WebDriverException as failure:
            raise AssertionError(f"Still waiting at:\n{self.text()}") from failure

    def expect(self, words):
        self.wait(lambda: words in self.text() and self.browser.execute_script("return document.readyState") == "complete")

    def type(self, selector, text):
        self.find(selector).clear()
        self.find(selector).send_keys(text)

    def press(self, selector):
        """By keyboard."""
        control = self.find(selector)
        control.send_keys(Keys.SPACE if control.get_attribute("type") == "checkbox" else Keys.ENTER)

    def assert_enter_posts_nothing(self, checkbox):
        """A browser takes Enter on a checkbox for a press of its form's first button."""
        self.browser.execute_script("""
            const real = fetch;
            window.posted = [];
            window.fetch = (url, init) => {
                if (init.method === "POST" && !/^(draft|active)/.test(url)) posted.push(url);
                return real(url, init);
            };""")
        self.find(checkbox).send_keys(Keys.ENTER)
        posted = self.browser.execute_async_script("setTimeout(() => arguments[0](posted), 1000)")
        assert posted == [], posted

    def attach(self, *files):
        self.find("#files").send_keys("\n".join(map(str, files)))
        self.wait(lambda: self.find("#send").is_enabled() and all(file.name in self.text() for file in files))

    def look(self, name):
        """Audits the page and keeps a picture of it, at a phone's width and at a desktop's."""
        self.browser.execute_script(axe.read_text())
        for width, suffix in (360, "-phone"), (960, ""):
            self.resize(width, 300)
            self.resize(width, min(2400, self.browser.execute_script("return document.documentElement.scrollHeight")))
            self.browser.save_screenshot(str(screenshots / f"{name}{suffix}.png"))
            faults = self.browser.execute_async_script(AUDIT)
            assert not faults, (name, width, faults)

    def resize(self, width, height):
        metrics = {"width": width, "height": height, "deviceScaleFactor": 1, "mobile": False}
        self.browser.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", metrics)

    def assert_back_shows_none_of(self, *secrets):
        steps = self.browser.execute_cdp_cmd("Page.getNavigationHistory", {})["currentIndex"]
        for _ in range(steps):
            with contextlib.suppress(WebDriverException):  # Nothing answers any more.
                self.browser.back()
            shown = self.browser.page_source + "".join(box.get_property("value") for box in self.all("textarea, input"))
            assert not any(secret in shown for secret in secrets), shown

    def quit(self, confirm=False):
        self.press("#quit")
        if confirm:
            self.wait(lambda: self.browser.switch_to.alert).accept()
        self.expect("The program has ended")
        assert self.process.wait(30) == 0


@contextlib.contextmanager
def browser():
    net_log = work / f"net-{time.monotonic_ns()}.json"
    options = webdriver.ChromeOptions()
    options.add_argument(f"--log-net-log={net_log}")
    for option in "--headless=new", "--no-sandbox", "--disable-background-networking", "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1":
        options.add_argument(option)
    options.add_experimental_option("prefs", {"download.default_directory": str(saved)})
    with webdriver.Chrome(service=Service("/usr/bin/chromedriver"), options=options) as driver:
        yield driver
    requests = net_log.read_text(errors="replace")
    assert "http://127.0.0.1" in requests and "content-autofill" not in requests, "Chromium told Google of a form"


@contextlib.contextmanager
def program(*arguments):
    """Runs a command with an empty home, which must stay empty, and shows its page in a new browser."""
    home = work / f"home-{len(list(work.glob('home-*')))}"
    home.mkdir()
    environment = dict(os.environ, HOME=home, HOLLOWMERE_JAVA_OPTS=f"-Duser.home={home} -Djava.io.tmpdir={home}")
    process = subprocess.Popen([launcher, *arguments, "--no-browser"], env=environment, cwd=home, stdout=subprocess.PIPE, text=True)
    try:
        with browser() as driver:
            url = next(line.strip() for line in process.stdout if "http://" in line)
            driver.get(url)
            yield Page(driver, process, url)
    finally:
        process.kill()
        process.wait()
    assert not list(home.iterdir())


def source(*options):
    return program("tip", "open", "--testnet", "--bootstrap", testnet / "bootstrap", *options)


def journalist(*options):
    return program("desk", "open", "--data", testnet / "desk", *options)


def open_newsroom(page):
    page.type("#invitation", invitation)
    page.press("main form button")
    page.expect("The Testnet Courier")


def unlock(page):
    page.type("#passphrase", "testnet" + Keys.ENTER)
    page.expect("Inbox")
