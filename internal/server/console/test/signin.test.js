// Signs in at a real provider, from the console and from the command, on a site that shows the company's certificate.
import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { readFileSync, statSync, writeFileSync } from "node:fs";
import { after, before, test } from "node:test";
import { chromium } from "playwright-core";
import { address, bracket, bracketAs, folder, keyDigest, logged, options, port, program, running, SERVERS, startSite, stopSite, until } from "./site.js";

const company = process.env.COMPANY;
const [cert, key, root] = ["cert", "key", "root"].map((name) => `${company}/${name}`);
const SECRET = "the-client's+secret";
const [WEST, issuer] = ['{feeder="west"}', `https://127.0.0.1:${port + 50}`];
/** A person at a terminal has only the system's authorities, and no token. */
const person = { BRACKET_SERVER: SERVERS.map((n) => `https://${address(n)}`).join(), BRACKET_CA: undefined, BRACKET_TOKEN: undefined, SSL_CERT_FILE: root };
/** @type {import("playwright-core").Browser} */
let browser;
/** @type {import("node:child_process").ChildProcess} */
let provider;
/** @type {string[]} */
const problems = [];
/** @type {string[]} none of these may be logged or audited */
const secrets = [SECRET];

async function startProvider() {
  const people = { ana: ["staff", "/grid/west"], ben: ["staff"], eve: ["visitors"] };
  const settings = { port: port + 50, cert, key, secret: SECRET, redirects: SERVERS.map((n) => `https://${address(n)}/`), people };
  const child = spawn(process.execPath, ["testdata/provider/index.js", JSON.stringify(settings)], { stdio: ["ignore", "pipe", "ignore"] });
  running.push(provider = child);
  for (let said = ""; !said.includes("listening");) said = `${await once(child.stdout, "data")}`;
}

async function newDesk() {
  const desk = await browser.newContext();
  await desk.route((url) => !url.hostname.startsWith("127."), (route) => route.abort()); // The provider's pages ask for a font.
  desk.on("weberror", (error) => problems.push(error.error().message));
  desk.on("console", (message) => /Content Security Policy/i.test(message.text()) && problems.push(message.text()));
  return desk;
}

/**
 * @param {import("playwright-core").BrowserContext} desk
 * @param {string} rest of the address
 */
async function openTab(desk, rest = "") {
  const page = await desk.newPage();
  await page.goto(`https://${address(2)}/${rest}`);
  return page;
}

/**
 * @param {import("playwright-core").Page} page at the provider
 * @param {string} name
 */
async function prove(page, name) {
  await page.fill("[name=login]", name);
  await page.fill("[name=password]", "any");
  await page.click("button:text('Sign-in')");
  await page.click("button:text('Continue')");
}

/** @param {string} name */
async function signInAtConsole(name, rest = "") {
  const page = await openTab(await newDesk(), rest);
  await page.click("#single-sign-on");
  await prove(page, name);
  return page;
}

/** @param {string} name */
async function login(name) {
  const command = spawn(program, ["login"], { ...options, env: { ...options.env, ...person } });
  running.push(command);
  let said = "";
  for (const stream of [command.stdout, command.stderr]) stream.on("data", (text) => (said += text));
  const ended = once(command, "close");
  await until(() => said.includes("\n"));
  const page = await (await newDesk()).newPage();
  await page.goto(/open (\S+)/.exec(said)?.[1] ?? said);
  await page.click("button:text('Continue')");
  await prove(page, name);
  await ended;
  return said;
}

/**
 * @param {import("playwright-core").Page} page
 * @param {string} selector
 * @param {string} text
 */
function shows(page, selector, text) {
  return page.locator(selector, { hasText: text }).waitFor();
}

before(async () => {
  writeFileSync(`${folder}/secret`, `${SECRET}\r\n`);
  await startSite(`--http-cert=${cert}`, `--http-key=${key}`, `--oidc-issuer=${issuer}`, "--oidc-client-id=bracket", "--oidc-secret-file=secret", `--oidc-ca=${root}`);
  await bracket("role", "map", "staff", "--role=reader");
  await bracket("role", "map", "/grid/west", "--role=operator", `--scope=${WEST}`);
  browser = await chromium.launch({ executablePath: process.env.CHROMIUM, args: [`--ignore-certificate-errors-spki-list=${keyDigest(cert)}`] });
});
after(async () => {
  await browser?.close();
  await stopSite();
  assert.deepEqual(problems, []);
});

test("a site that started without its provider says so, and needs no restart when that comes", async () => {
  await assert.rejects(bracketAs(person, "login"), /provider cannot be used.*connection refused/);
  const page = await openTab(await newDesk());
  await page.click("#single-sign-on");
  await shows(page, "#sign-in-note", "provider cannot be used");
  await startProvider();
  await page.click("#single-sign-on");
  await page.click("text=Cancel");
  await shows(page, "#sign-in-note", "aborted");
});

test("a sign-in keeps the page's place, serves every tab, cannot be replayed, and ends in all", async () => {
  const page = await openTab(await newDesk(), "#cluster");
  const waiting = await openTab(page.context());
  await waiting.locator("#sign-in[open]").waitFor();
  await page.click("#single-sign-on");
  const redeeming = page.waitForRequest((request) => request.method() === "POST" && request.url().endsWith("/v1/sign-in"));
  await prove(page, "ana");
  await shows(page, "#servers", "leader");
  assert.equal(page.url(), `https://${address(2)}/#cluster`);
  for (const tab of [page, waiting, await openTab(page.context())]) await shows(tab, "#holder", "ana@grid.example (operator)");
  assert.equal(await waiting.locator("#sign-in[open]").count(), 0);

  const body = (await redeeming).postData() ?? "";
  const token = await page.evaluate(() => localStorage.token);
  secrets.push(token, JSON.parse(body).code, JSON.parse(body).code_verifier);
  assert.equal(await page.evaluate(async (body) => (await fetch("v1/sign-in", { method: "POST", body })).status, body), 401);

  await page.click("text=Sign out");
  await waiting.locator("#sign-in[open]").waitFor();
  await until(() => bracketAs({ BRACKET_TOKEN: token }, "status").then(() => false, (error) => /unknown or has been revoked/.test(error.message)));
});

for (const [where, leaving] of [["carried", 0], ["later", 1]]) {
  test(`signing out of the ${where} sign-in ends both at that desk`, async () => {
    const carried = await signInAtConsole("ana");
    await shows(carried, "#holder", "ana");
    const tokens = [await carried.evaluate(() => (sessionStorage.token = localStorage.token))]; // as after a move from another server
    await carried.evaluate(() => localStorage.clear());
    await carried.context().clearCookies();
    const later = await openTab(carried.context());
    await later.click("#single-sign-on");
    await prove(later, "ana");
    await shows(later, "#holder", "ana");
    tokens.push(await later.evaluate(() => localStorage.token));

    await (leaving ? later : carried).click("text=Sign out");
    for (const tab of [carried, later, await openTab(carried.context())]) await tab.locator("#sign-in[open]").waitFor();
    for (const token of tokens) await until(() => bracketAs({ BRACKET_TOKEN: token }, "status").then(() => false, () => true));
  });
}

test("someone in no mapped group is told so, and a link with a code signs nobody in", async () => {
  const page = await signInAtConsole("eve");
  await shows(page, "#sign-in-note", 'eve@grid.example is in no group that has a role, but only in ["visitors"]');
  await until(() => /denied a request reason=no_role by=eve@grid.example/.test(logged()));
  page.context().on("request", (request) => request.method() === "POST" && request.url().endsWith("sign-in") && problems.push("a stranger's code was redeemed"));
  await (await openTab(page.context(), "?code=theirs&state=theirs")).locator("#sign-in[open]").waitFor();
});

test("a wall remembers a reader's token, and no other", async () => {
  const page = await openTab(await newDesk());
  await page.check("#remember");
  await page.fill("#token", options.env.BRACKET_TOKEN);
  await page.click("text=Continue");
  await shows(page, "#sign-in-note", "only a reader's token can be remembered");
  assert.equal(await page.evaluate(() => localStorage.length + sessionStorage.length), 0);
  await page.fill("#token", await bracket("token", "add", "hall"));
  await page.click("text=Continue");
  await shows(page, "#holder", "hall (reader)");
  await shows(await openTab(page.context()), "#holder", "hall (reader)");
});

test("taking a group's role away signs its people out", async () => {
  const page = await signInAtConsole("ben");
  await shows(page, "#holder", "ben@grid.example (reader)");
  assert.match(await bracket("role", "remove", "staff"), /Signed out.*: ben@grid.example\./);
  await page.locator("#sign-in[open]").waitFor();
  assert.match(await bracket("role", "list"), /Groups with a role: 1.*\/grid\/west +operator +\{feeder="west"\}/s);
});

test("the command signs in, acts under the person's name with the provider down, and signs out", async () => {
  await assert.rejects(bracketAs(person, "status"), /bracket login/);
  assert.match(await login("ana"), /Signed in as ana@grid.example \(operator of \{feeder="west"\}\) until/);
  const saved = `${folder}/bracket/sign-ins.json`;
  assert.equal(statSync(saved).mode & 0o077, 0);
  const [{ token }] = JSON.parse(readFileSync(saved, "utf8"));
  secrets.push(token);

  provider.kill("SIGKILL");
  await once(provider, "exit");
  await until(() => bracketAs(person, "query", "max(load) > 300").then(() => true, () => false));
  await bracketAs(person, "sensor", "out", "dead", "--reason=flooded");
  await assert.rejects(bracketAs(person, "sensor", "out", "large", "--reason=flooded"), /may change only the sensors in/);
  assert.match(await bracket("audit", "--sensor=dead"), /ana@grid.example.*flooded/s);
  assert.match(await bracket("token", "list"), /ana@grid.example +operator/);

  assert.equal(await bracketAs(person, "logout"), "Signed out.");
  await assert.rejects(bracketAs({ BRACKET_TOKEN: token }, "status"), /unknown or has been revoked/);
  assert.doesNotMatch(readFileSync(saved, "utf8"), /bracket_/);
});

test("no secret was logged or audited", async () => {
  const written = logged() + await bracket("audit", "--json");
  assert.match(written, /reason=sign_in_failed.*POST \/v1\/sign-in/s);
  assert.deepEqual(secrets.filter((secret) => written.includes(secret)), []);
});
