// A site of a test's own: three servers on three addresses, with TLS and tokens, and a station that is fed known values.
import assert from "node:assert/strict";
import { execFile, spawn } from "node:child_process";
import { createHash, X509Certificate } from "node:crypto";
import { once } from "node:events";
import { existsSync, mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { connect } from "node:net";
import { tmpdir } from "node:os";
import { setTimeout as sleep } from "node:timers/promises";
import { promisify } from "node:util";

export const SERVERS = [1, 2, 3];
export const MARKUP = "<img src=x>";
export const [program, port] = [process.env.BRACKET ?? "", Number(process.env.PORT)];
export const address = (/** @type {number} */ server, offset = 0) => `127.0.0.${server}:${port + 3 * (server - 1) + offset}`;
export const folder = mkdtempSync(`${tmpdir()}/shift`);
export const options = { cwd: folder, env: { ...process.env, XDG_CONFIG_HOME: folder, BRACKET_SERVER: SERVERS.map((n) => address(n)).join(), BRACKET_CA: "site/admin/ca.pem", BRACKET_TOKEN: "" } };
/** @type {import("node:child_process").ChildProcess[]} the servers, and then the station */
export const running = [];
/** What the station is fed. The sensor "dead" gets nothing. */
export const readings = { small: 150, large: 400, middle: 250 };
let log = "";

/** @param {...string} words */
export function bracket(...words) {
  return bracketAs({}, ...words);
}

/**
 * @param {NodeJS.ProcessEnv} env differs from the administrator's
 * @param {...string} words
 */
export async function bracketAs(env, ...words) {
  return (await promisify(execFile)(program, words, { ...options, env: { ...options.env, ...env } })).stdout.trim();
}

export function logged() {
  return log;
}

/**
 * @param {string} command
 * @param {...string} flags
 */
function start(command, ...flags) {
  const child = spawn(program, [...command.split(" "), ...flags], { cwd: folder, stdio: ["ignore", "ignore", "pipe"] });
  child.stderr.on("data", (text) => (log += text)).pipe(process.stderr);
  running.push(child);
}

/** @param {() => boolean | Promise<boolean>} done */
export async function until(done) {
  for (const end = Date.now() + 60_000; !(await done()); await sleep(100)) assert.ok(Date.now() < end, `never ${done}`);
}

/**
 * Returns a reader's token.
 * @param {...string} flags for every server
 */
export async function startSite(...flags) {
  writeFileSync(`${folder}/sensors.csv`, `id,station,quantity,unit,min,max,feeder,number:rating,source
small,yard,load,kW,0,1000,${MARKUP},100,feed://small
large,yard,load,kW,0,1000,${MARKUP},800,feed://large
middle,yard,load,kW,0,1000,west,200,feed://middle
dead,yard,load,kW,0,1000,west,200,feed://dead
`);
  await bracket("credentials", "init", "site", ...SERVERS.map((n) => `--server=server-${n}=127.0.0.${n}`), "--field=yard=yard");
  options.env.BRACKET_TOKEN = readFileSync(`${folder}/site/admin/token`, "utf8").trim();
  await bracket("found", "--data=data-1");
  const peers = SERVERS.map((n) => `${n}=${address(n, 2)}`);
  for (const n of SERVERS) {
    start(`server --id ${n} --http ${address(n)} --field ${address(n, 1)} --peers ${peers} --data data-${n} --credentials site/server-${n} --inventory sensors.csv`, ...flags);
  }
  start(`station --server ${SERVERS.map((n) => address(n, 1))} --credentials site/yard --feed feed.sock --device-dir devices`);
  await until(() => existsSync(`${folder}/feed.sock`));
  const feed = connect(`${folder}/feed.sock`).on("error", () => {}).resume().unref();
  const lines = () => Object.entries(readings).map(([key, value]) => `${JSON.stringify({ key, value })}\n`);
  setInterval(() => feed.write(lines().join("")), 200).unref();
  await until(() => bracket("query", "max(load) > 300").then(() => true, () => false));
  let token = "";
  await until(() => bracket("token", "add", "wall").then((made) => Boolean(token = made), () => false));
  return token;
}

/** @param {string} file a certificate's */
export function keyDigest(file) {
  const { publicKey } = new X509Certificate(readFileSync(file));
  return createHash("sha256").update(publicKey.export({ type: "spki", format: "der" })).digest("base64");
}

export async function stopSite() {
  await Promise.all(running.map((child) => child.kill("SIGKILL") && once(child, "exit")));
  rmSync(folder, { recursive: true });
}
