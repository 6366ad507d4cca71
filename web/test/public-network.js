// A network without --testnet, for a network namespace of its own. Each machine has a /16, and each bridge is behind nginx.

import { spawn } from "node:child_process";
import { mkdirSync, openSync, readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { ENVIRONMENT, hollowmere, root, run, until } from "./rig.js";

process.setMaxListeners(0); // Each process that it starts has one.

const RELAYS = 24;
const FLOODFILLS = 8;

const NGINX = `daemon off; master_process off; user root; pid nginx.pid; events {}
http {
  access_log access.log;
  client_body_temp_path tmp; proxy_temp_path tmp; fastcgi_temp_path tmp; uwsgi_temp_path tmp; scgi_temp_path tmp;
  server { listen ADDRESS:443 ssl; ssl_certificate ../cert.pem; ssl_certificate_key ../key.pem; root ../www; BLOCK }
}`;

const addressOf = (machine) => `32.${machine + 1}.0.1`;
const range = (count) => [...Array(count).keys()];

export async function startPublicNetwork(folder) {
  const path = (...names) => join(folder, ...names.map(String));
  const start = (name, program, ...words) => {
    const log = openSync(path(`${name}.log`), "a");
    const child = spawn(program, words.map(String), { env: ENVIRONMENT, stdio: ["ignore", log, log] });
    child.unref();
    process.on("exit", () => child.kill("SIGKILL"));
    return child;
  };
  const launcher = join(root, "hollowmere");
  const says = (name, words) => until(`"${words}" from ${name}`, () => readFileSync(path(`${name}.log`), "utf8").includes(words));
  const place = (machine) => ["--data", path(machine), "--listen", `${addressOf(machine)}:7470`];
  const asRouter = (machine) => [...place(machine), "--bootstrap", path("floodfills")];
  const joining = ["--bootstrap", path("bootstrap")];

  async function startSite(name, address, block) {
    mkdirSync(path(name), { recursive: true });
    writeFileSync(path(name, "nginx.conf"), NGINX.replace("ADDRESS", address).replace("BLOCK", () => block));
    start(`${name}-nginx`, "nginx", "-p", path(name), "-c", "nginx.conf", "-e", "stderr");
  }

  async function startBridge(number) {
    const [name, address] = [`bridge${number}`, addressOf(200 + number)];
    const options = ["--data", path(name), "--listen", `127.0.0.1:${7490 + number}`];
    const card = await hollowmere("bridge", "card", `https://${name}.test`, "--address", address, ...options);
    await startSite(name, address, await hollowmere("bridge", "nginx", ...options));
    const process = start(name, launcher, "bridge", "--send-from", address, ...options);
    await says(name, "Listening");
    const sessions = async () => JSON.parse(await hollowmere("bridge", "status", "--json", ...options)).sessions;
    return { name, address, card, process, sessions };
  }

  await run("ip", "link", "set", "lo", "up");
  await run("ip", "address", "add", "32.0.0.1/8", "dev", "lo");
  const key = ["-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes", "-keyout", path("key.pem")];
  await run("openssl", "req", "-x509", ...key, "-subj", "/CN=test", "-out", path("cert.pem"));
  const cards = await Promise.all(range(RELAYS).map((machine) => hollowmere("card", ...place(machine))));
  // As in the guide, routers get the floodfills' cards, and sources and desks get every relay's.
  writeFileSync(path("floodfills"), cards.slice(0, FLOODFILLS).join(""));
  writeFileSync(path("bootstrap"), cards.join(""));
  for (const machine of range(RELAYS)) {
    start(machine, launcher, "router", "--relay", ...(machine < FLOODFILLS ? ["--floodfill"] : []), ...asRouter(machine));
  }
  const admin = ["--dir", path("admin")];
  await hollowmere("newsroom", "init", "The Courier", "--hosts", 3, ...admin);
  const hosts = [1, 2, 3].map((seat) =>
    start(`host${seat}`, launcher, "router", "--newsroom-host", path("admin", `host-${seat}.key`), ...asRouter(100 + seat)));
  const invitation = path("admin", "invitation");
  const journalist = await hollowmere("desk", "init", invitation, "--name", "Ada", "--data", path("desk"), ...joining);
  await hollowmere("newsroom", "add-journalist", journalist.trim(), ...admin);
  const bridges = await Promise.all([1, 2].map(startBridge));
  for (const seat of [1, 2, 3]) await says(`host${seat}`, "host is online");
  await until("the roster", () => hollowmere("newsroom", "publish", ...admin, ...joining).catch(({ stderr }) => console.log(stderr)));
  await hollowmere("desk", "list", "--data", path("desk"));

  mkdirSync(path("www"));
  writeFileSync(path("bridges"), bridges.map(({ card }) => card).join(""));
  await hollowmere("web", path("www", "index.html"), ...joining, "--bridge", path("bridges"));
  await startSite("page", addressOf(210), "");
  const names = [...bridges, { name: "page", address: addressOf(210) }].map(({ name, address }) => `MAP ${name}.test ${address}`);
  return {
    url: `https://page.test/#${readFileSync(invitation, "utf8").trim()}`,
    chromiumOptions: [`--host-resolver-rules=${names.join()}`, "--ignore-certificate-errors"],
    bridges,
    hosts,
  };
}
