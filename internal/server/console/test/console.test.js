// Drives the console against a running `bracket up`. browser_test.go starts both.
import assert from "node:assert/strict";
import { after, afterEach, beforeEach, test } from "node:test";
import { chromium } from "playwright-core";

const home = process.env.CONSOLE_URL ?? "";
const browser = await chromium.launch({ executablePath: process.env.CHROMIUM });
/** @type {import("playwright-core").Page} */
let page;
/** @type {string[]} */
let problems;

beforeEach(async () => {
  problems = [];
  page = await browser.newPage();
  page.on("pageerror", (error) => problems.push(error.message));
  page.on("console", (message) => /Content Security Policy/i.test(message.text()) && problems.push(message.text()));
  page.on("request", (request) => request.url().startsWith(home) || problems.push(`loaded ${request.url()}`));
  await page.goto(home);
  await shows("#outcome", "ANSWER");
});
afterEach(async () => {
  await page.close();
  assert.deepEqual(problems, []);
});
after(() => browser.close());

/**
 * @param {string} selector
 * @param {string | RegExp} text
 */
function shows(selector, text) {
  return page.locator(selector, { hasText: text }).waitFor();
}

/**
 * @param {string} query
 * @param {string} accuracy
 */
async function ask(query, accuracy) {
  await page.fill("#query", query);
  await page.fill("#accuracy", accuracy);
  await page.click("#question .primary");
}

test("verdicts and groups", async () => {
  await ask('sum(load{feeder="1"}) > 10', "");
  await shows("#outcome", "YES");
  await ask("sum(load) by (feeder)", "5%");
  await shows("#groups", /1ANSWER[\d,.]+ to [\d,.]+ kW/);
});

test("an edited question does not keep the last one's verdict", async () => {
  await ask('sum(load{feeder="1"}) > 10', "");
  await shows("#readout", /YES.*sum\(load\{feeder="1"\}\) > 10 asked [\d.]+ s ago/s);
  await page.fill("#query", 'sum(load{feeder="1"}) < 10');
  assert.equal(await page.innerText("#outcome"), "IDLE");
  assert.equal(await page.innerText("#bound"), "No current value");
});

test("an answer that was on its way during a suspend is never drawn", async () => {
  const old = { status: "answer", low: 777, high: 777, unit: "", sensors: 1, unreachable: 0, probed: 0, cost: 0 };
  await page.route("**/v1/query", async (route) => {
    await page.evaluate(() => {
      const before = Date.now;
      Date.now = () => before() + 5000;
    });
    await route.fulfill({ json: old });
  });
  await shows("#outcome", "REFUSED");
  await shows("#bound", "No current value");
  await page.unrouteAll({ behavior: "wait" });
  await shows("#outcome", "ANSWER");
});

test("markup in a question stays text", async () => {
  await ask('sum(load{feeder="<img src=x>"})', "1");
  await shows("#mistake", "<img src=x>");
  assert.equal(await page.locator("main img").count(), 0);
  await shows("#bound", "No current value");
});

test("the cluster view compares field cost with streaming", async () => {
  await page.click("text=Cluster");
  await shows("#totals", /Share of streaming[\d.]+%/);
  await shows("#servers", "leader");
});

test("no rate is taken across totals that started again", async () => {
  const status = await (await page.request.get(`${home}/v1/status`)).json();
  let [cost, step] = [1e9, 1e6];
  await page.route("**/v1/status", (route) => {
    cost += step;
    return route.fulfill({ json: { ...status, field: { ...status.field, sensor_cost: cost } } });
  });
  await page.goto(`${home}/#cluster`);
  await page.reload();
  await shows("#totals", /Field cost per second\d/);
  step = -step; // A new inventory lowers the totals and keeps the epoch.
  await shows("#totals", "Field cost per second–");
});

test("a token is asked for, and then sent", async () => {
  await page.route("**/v1/**", (route) => route.request().headers().authorization === "Bearer right"
    ? route.continue()
    : route.fulfill({ status: 401, json: { error: "no", code: "unauthorized" } }));
  await page.reload();
  await page.fill("#token", "wrong");
  await page.click("text=Continue");
  await page.locator("#sign-in[open]", { hasText: "not accepted" }).waitFor();
  await page.fill("#token", "right");
  await page.click("text=Continue");
  await shows("#outcome", "ANSWER");
});

test("a page from another origin cannot use the sandbox", async () => {
  const other = await browser.newPage();
  await other.goto(`${home.replace("127.0.0.1", "localhost")}/healthz`);
  const response = other.waitForResponse(/sandbox/);
  await other.evaluate((url) => fetch(url, { method: "POST", mode: "no-cors" }).catch(() => undefined), `${home}/sandbox/kill?server=2&for_ms=1000`);
  assert.equal((await response).status(), 403);
  await other.close();
});

test("a cut station gives a refusal that names its blockers", async () => {
  await page.click("text=Sensors");
  await ask('sum(load{feeder="2"})', "0");
  await shows("#sensors-title", /\d+ sensors: .* 0 blocking/);
  await page.click("#cut");
  await shows("#outcome", "REFUSED");
  await shows("#sensors-title", /[1-9]\d* blocking/);
  const station = /Cut (\S+)\./.exec(await page.innerText("#sandbox-note"))?.[1];
  await shows("#blockers", `✕ ${station}`);
});

test("with its server killed, the page shows no value", async () => {
  await page.selectOption("#victim", "1");
  await page.click("#kill");
  await shows("#meaning", "lost its server");
  await shows("#bound", "No current value");
  await shows("#connection", "No connection");
  await shows("#outcome", "ANSWER");
});
