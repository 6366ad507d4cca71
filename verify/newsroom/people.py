"""Sources and journalists. They act at random, and record what they are told."""

import asyncio
import contextlib
import hashlib
import json
import re
import shutil

# In every text and file, so that a disk can be searched for plaintext.
MARK = "CONFIDENTIAL"


def digest(path):
    return hashlib.sha256(path.read_bytes()).hexdigest()[:16]


class Person:
    def __init__(self, name, commands, random):
        self.name, self.commands, self.random, self.record = name, commands, random, commands.record
        self.folder = commands.folder / "people" / name
        self.folder.mkdir(parents=True)
        self.calm = True
        self.has_faults = True
        self.stopping = False

    async def live(self):
        while not self.stopping:
            await self.act()
            await asyncio.sleep(self.random.uniform(0, 2))

    def draw_fault(self):
        """Some commands are killed, and some run under a wrong date."""
        draw = 1 if self.calm or not self.has_faults else self.random.random()
        if draw < 0.12:
            return {"kill_after": self.random.uniform(1, 7)}
        return {"clock_days": self.random.choice([-40, -3, 3, 40, 100])} if draw < 0.17 else {}

    def compose(self, conversation, chance_of_files, sizes=None):
        """A text that names its conversation and is never used again, with files or none."""
        text = f"{MARK}/{conversation}/{self.random.getrandbits(48):012x}"
        count = self.random.choice([1, 2]) if self.random.random() < chance_of_files else 0
        sizes = sizes or [self.random.choice([100, 300_000, 2_000_000, 8_000_000]) for _ in range(count)]
        files = [self.folder / f"attached-{index}.bin" for index in range(len(sizes))]
        for file, size in zip(files, sizes):
            file.write_bytes(MARK.encode() + self.random.randbytes(size))
        by_digest = dict(zip(map(digest, files), sizes))
        return {"conversation": conversation, "text": text, "files": sorted(by_digest), "sizes": by_digest}, files

    def fresh_folder(self):
        shutil.rmtree(self.folder / "saved", ignore_errors=True)
        return self.folder / "saved"


class Source(Person):
    def __init__(self, *arguments, sends_unchecked):
        super().__init__(*arguments)
        self.sends_unchecked = sends_unchecked
        self.phrases = {}
        self.started = 0
        self.home = self.commands.folder / "homes" / self.name
        self.home.mkdir(parents=True)

    async def act(self):
        draw = self.random.random()
        if not self.phrases or draw < 0.1:
            await self.send()
        elif draw < 0.35:
            await self.send(self.random.choice(list(self.phrases)))
        else:
            await self.replies(self.random.choice(list(self.phrases)), delete=draw > 0.85)

    async def send(self, conversation=None, sizes=None, options=()):
        if not conversation:
            self.started += 1
            conversation = f"{self.name}-{self.started}"
        letter, files = self.compose(conversation, 0.35, sizes)
        options = [*options, "--send-unchecked" if self.sends_unchecked else "--no-send-unchecked", "--keep-metadata"]
        result = await self._tip("send", conversation, *files, *options, "--message", letter["text"])
        if phrase := re.search(r"^    (\w+(?: \w+){8})$", result["out"] + result["err"], re.MULTILINE):
            self.phrases[conversation] = phrase[1]
        self.record.add("send", who=self.name, calm=self.calm, agreed=self.sends_unchecked, **letter, **result)

    async def visit(self):
        for conversation in list(self.phrases):
            await self.replies(conversation)

    async def replies(self, conversation, delete=False):
        saved = self.fresh_folder()
        result = await self._tip("replies", conversation, "--to", saved, *["--delete"] * delete)
        files = sorted(digest(file) for file in saved.glob("*") if file.suffix != ".draft")
        about = {"conversation": conversation, "delete": delete, "saved": files}
        self.record.add("replies", who=self.name, calm=self.calm, **about, **result)

    async def _tip(self, verb, conversation, *arguments):
        variables = {"HOLLOWMERE_PHRASE": self.phrases.get(conversation, ""), "HOME": str(self.home)}
        variables["HOLLOWMERE_JAVA_OPTS"] = f"-Duser.home={self.home} -Djava.io.tmpdir={self.home}"
        command = ["tip", verb, self.commands.invitation, *arguments, *self.commands.join]
        return await self.commands.run(*command, variables=variables, cwd=self.home, **self.draw_fault())


class Journalist(Person):
    def __init__(self, *arguments, deletes):
        super().__init__(*arguments)
        self.deletes = deletes
        self.data = ["--data", self.commands.folder / "desks" / self.name]
        self.newest = self.data
        self.threads = {}

    async def make_desk(self):
        command = ["desk", "init", self.commands.invitation, "--name", self.name, *self.newest, *self.commands.join]
        self.card = (await self.commands.must(*command)).strip()

    async def make_next_desk(self):
        """A removal is final. The new desk is used from the next listing on."""
        self.newest, self.card = ["--data", self.newest[1].with_name(self.newest[1].name + "+")], None
        await self.make_desk()

    async def act(self):
        if self.card and self.data is not self.newest:
            self.data, self.threads = self.newest, {}
        await self.list()
        for _ in range(2):
            if self.threads and not self.stopping:
                thread = self.random.choice(sorted(self.threads))
                await (self.delete if self.deletes and self.random.random() < 0.25 else self.reply)(thread)

    async def list(self, read_all=False):
        """Records the listing with every letter that the desk then holds. Only changed threads are read again."""
        result = await self.commands.run("desk", "list", "--json", *self.data, **self.draw_fault())
        letters = None
        if result["code"] == 0:
            rows = [json.loads(line) for line in result["out"].splitlines()]
            known, self.threads = {} if read_all else self.threads, {}
            for row in rows:
                held = known.get(row["id"], [])
                changed = len(held) != row["messages"] or any(letter["files_missing"] for letter in held)
                self.threads[row["id"]] = await self._read(row["id"]) if changed else held
            letters = [
                letter | {"thread": row["id"], "deleted_by_others": row["deleted_by_others"]}
                for row in rows
                for letter in self.threads[row["id"]]
            ]
        about = {"desk": self.data[1].name, "letters": letters}
        self.record.add("list", who=self.name, calm=self.calm, **about, **result | {"out": ""})

    async def list_until_downloading(self):
        """Kills a listing once a megabyte of some files has arrived, and records what the desk then holds."""

        def downloading():
            with contextlib.suppress(FileNotFoundError):
                return any(part.stat().st_size > 1 << 20 for part in self.data[1].glob("*/*.part"))

        result = await self.commands.run("desk", "list", *self.data, kill_when=downloading)
        rows = await self.commands.must("desk", "list", "--offline", "--json", *self.data)
        letters = [letter for row in rows.splitlines() for letter in await self._read(json.loads(row)["id"])]
        self.record.add("interrupted_list", who=self.name, calm=self.calm, letters=letters, **result | {"out": ""})

    async def _read(self, thread):
        saved = self.fresh_folder()
        output = await self.commands.must("desk", "read", thread, "--to", saved, "--json", *self.data)
        letters = [json.loads(line) for line in output.splitlines()]
        return [letter | {"files": sorted(digest(saved / file) for file in letter["files"])} for letter in letters]

    async def reply(self, thread):
        letter, files = self.compose(self._conversation(thread), 0.25)
        command = ["desk", "reply", thread, *files, "--keep-metadata", "--message", letter["text"], *self.data]
        result = await self.commands.run(*command, **self.draw_fault())
        self.record.add("reply", who=self.name, calm=self.calm, **letter, **result)

    async def delete(self, thread):
        conversation = self._conversation(thread)
        seen = [letter["text"] for letter in self.threads.pop(thread)]
        result = await self.commands.run("desk", "delete", thread, *self.data, **self.draw_fault())
        self.record.add("delete", who=self.name, calm=self.calm, conversation=conversation, seen=seen, **result)

    def _conversation(self, thread):
        return self.threads[thread][0]["text"].split("/")[1]
