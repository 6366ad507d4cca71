// As peer.py.

import assert from "node:assert";
import { connect } from "node:net";

const { open } = await import(`${process.cwd()}/sdk/node/lib/index.js`);
const [how, folder, , , to] = process.argv.slice(2);
const [count, size] = process.argv.slice(4, 6).map(Number);
const inFlight = Math.max(2, Math.min(2000, Math.floor(1_000_000 / (size + 256))));
const buffer = Buffer.alloc(size);
let [began, cpu, sent, done] = [0, undefined, 0, 0];

function content(number) {
  buffer.writeUInt32BE(number);
  return buffer;
}

function begin(address) {
  if (!to) console.log(address);
  [began, cpu] = [performance.now(), process.cpuUsage()];
}

function countOne() {
  if (++done !== count) return;
  const { user, system } = process.cpuUsage(cpu);
  console.log((performance.now() - began) / 1e3, (user + system) / 1e6);
}

function check({ data }) {
  assert(content(done).equals(data));
  countOne();
}

function bare() {
  const socket = connect(`${folder}/api.sock`).setEncoding("utf8");
  socket.write(JSON.stringify({ id: 0, op: "open", publish: !to }) + "\n");
  let unfinished = "";
  socket.on("data", (chunk) => {
    const lines = chunk.split("\n");
    lines[0] = unfinished + lines[0];
    unfinished = lines.pop();
    let [output, stream] = ["", undefined];
    for (const line of lines.map((text) => JSON.parse(text))) {
      assert(line.ok !== false && line.event !== "failed");
      if (line.address) begin(line.address);
      if (line.event === "delivered") countOne();
      if (line.event !== "message") continue;
      check({ data: Buffer.from(line.data, "base64") });
      stream = line.stream;
    }
    if (stream) output = JSON.stringify({ id: 0, op: "ack", stream, seq: done - 1 }) + "\n";
    while (to && sent < Math.min(count, done + inFlight)) {
      output += `{"id":0,"op":"send","stream":"s","to":"${to}","data":"${content(sent++).toString("base64")}"}\n`;
    }
    if (output) socket.write(output);
  });
}

async function withLibrary() {
  const me = await open(folder, to ? undefined : `rates-${process.pid}`);
  begin(me.address);
  if (to) {
    const sendInTurn = async () => {
      while (sent < count) await me.send(to, content(sent++)).then(countOne);
    };
    await Promise.all(Array.from({ length: inFlight }, sendInTurn));
  } else if (how === "handler") {
    await me.onRequest(check);
  } else {
    for await (const message of me) {
      check(message);
      message.ack();
    }
  }
}

await (how === "bare" ? bare() : withLibrary());
