// Uses @diva.exchange/i2p-sam between two routers: node diva.mjs MODULES_PARENT SERVER_SAM_PORT CLIENT_SAM_PORT
import assert from 'node:assert/strict';
import { randomBytes } from 'node:crypto';
import dgram from 'node:dgram';
import { once } from 'node:events';
import net from 'node:net';
import { pathToFileURL } from 'node:url';

const [installed, ...ports] = process.argv.slice(2);
const sam = await import(pathToFileURL(`${installed}/node_modules/@diva.exchange/i2p-sam/lib/index.js`));
const [server, client] = ports.map(Number).map((port) => ({ portTCP: port, portUDP: port - 1 }));

async function freeUdpPort() {
  const probe = dgram.createSocket('udp4').bind(0, '127.0.0.1');
  await once(probe, 'listening');
  const { port } = probe.address();
  await new Promise((closed) => probe.close(closed));
  return port;
}

async function streams() {
  const echo = net.createServer((socket) => socket.on('error', () => {}).pipe(socket)).listen(0, '127.0.0.1');
  await once(echo, 'listening');
  const keys = await sam.createLocalDestination({ sam: server });
  await sam.createForward({
    sam: { ...server, publicKey: keys.public, privateKey: keys.private },
    session: { options: 'inbound.length=0 outbound.length=0' },
    forward: { host: '127.0.0.1', port: echo.address().port, silent: true },
  });
  assert.equal(await sam.lookup({ sam: client }, keys.address), keys.public);
  console.log('a .b32.i2p name was found');

  const stream = await sam.createStream({ sam: client, stream: { destination: keys.address } });
  const sent = randomBytes(200_000);
  let received = Buffer.alloc(0);
  const echoed = new Promise((done) =>
    stream.on('data', (data) => (received = Buffer.concat([received, data])).length >= sent.length && done()));
  stream.stream(sent);
  await echoed;
  assert.deepEqual(received, sent);
  console.log('a stream was echoed');
}

async function pair(create) {
  const make = async (router) => create({ sam: router, listen: { port: await freeUdpPort() } });
  return Promise.all([make(server), make(client)]);
}

async function repliable() {
  const [answerer, asker] = await pair(sam.createDatagram);
  answerer.on('data', (data, from) => answerer.send(from, Buffer.concat([data, Buffer.from(sam.toB32(from))])));
  asker.send(answerer.getB32Address(), Buffer.from('you are '));
  const [answer] = await once(asker, 'data');
  assert.equal(`${answer}.b32.i2p`, `you are ${asker.getB32Address()}`);
  console.log('a datagram was answered');
}

async function raw() {
  const [receiver, sender] = await pair(sam.createRaw);
  const sent = randomBytes(16_000);
  sender.send(receiver.getPublicKey(), sent);
  assert.deepEqual((await once(receiver, 'data'))[0], sent);
  console.log('a raw datagram arrived');
}

await Promise.all([streams(), repliable(), raw()]);
process.exit(0);
