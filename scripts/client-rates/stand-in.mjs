// In place of two routers and the network: passes one sender's messages to one receiver, and its acks back as receipts.

import { createServer } from "node:net";

const ADDRESS = "a".repeat(56) + ".hollow";
const outputs = new Map();
let receiver, sender, label;
let [accepted, delivered] = [0, 0];

const write = (socket, line) => outputs.set(socket, (outputs.get(socket) ?? "") + line + "\n");

function onRequest(socket, { id, op, stream, seq, data }) {
  if (op === "open") {
    receiver ??= socket;
    write(socket, `{"id":${id},"ok":true,"address":"${ADDRESS}","send_window":8388608}`);
  } else if (op === "send") {
    [sender, label] = [socket, stream];
    write(socket, `{"id":${id},"ok":true,"seq":${accepted}}`);
    const fields = `"stream":"in-0123456789abcdef","from":"${ADDRESS}","seq":${accepted++},"deadline":${Date.now() + 45_000}`;
    write(receiver, `{${fields},"data":"${data}","event":"message"}`);
  } else {
    write(socket, `{"id":${id},"ok":true}`);
    while (op === "ack" && delivered <= seq) {
      write(sender, `{"event":"delivered","stream":"${label}","seq":${delivered++},"as":"acknowledged"}`);
    }
  }
}

createServer((socket) => {
  let unfinished = "";
  socket.setEncoding("latin1").on("error", () => {});
  socket.on("data", (chunk) => {
    const lines = chunk.split("\n");
    lines[0] = unfinished + lines[0];
    unfinished = lines.pop();
    for (const line of lines) onRequest(socket, JSON.parse(line));
    for (const [to, text] of outputs) to.write(text, "latin1");
    outputs.clear();
  });
}).listen(`${process.argv[2]}/api.sock`, () => console.log("ready"));
