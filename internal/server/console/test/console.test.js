// Drives the console against a running `bracket up`. browser_test.go starts both.
import assert from "node:assert/strict";
import { after, afterEach, beforeEach, test } from "node:test";
import { chromium } from "playwright-core";

const home = process.env.CONSOLE_URL ?? "";
const CHOSEN = '.card:has([aria-pressed="true"])';
const browser = await chromium.launch({ executablePath: process.env.CHROMIUM });
/** @type {import("playwright-core").Page} */
let page;
/** @type {string[]} */
let problems;

beforeEach(async () => {
  problems = [];
  page = await browser.newPage({ permissions: ["clipboard-read", "clipboard-write"] });
  page.on("pageerror", (error) => problems.push(error.message));
  page.on("console", (message) => /Content Security Policy/i.test(message.text()) && problems.push(message.text()));
  page.on("request", (request) => request.url().startsWith(new URL(page.url()).origin) || request.isNavigationRequest() || problems.push(`loaded ${request.url()}`));
  await page.goto(home);
  await shows(`${CHOSEN} .outcome`, "ANSWER");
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
  await shows(`${CHOSEN} .outcome`, "YES");
  await ask("sum(load) by (feeder)", "5%");
  await shows("#groups", /1ANSWER[\d,.]+ to [\d,.]+ kW/);
});

test("a board is kept over a reload, shared by its link, and worked by keyboard", async () => {
  const [over, under] = ['sum(load{feeder="1"}) > 10', 'sum(load{feeder="1"}) < 10'];
  for (const text of [over, under]) {
    await page.fill("#query", text);
    await page.keyboard.press("Enter");
    await shows("#chosen-query", text);
  }
  assert.equal(await page.inputValue("#query"), "");
  const link = page.url();
  await page.goto("about:blank");
  await page.goto(link);
  await shows('.card[data-state="yes"]', /> 10.*YES.*asked [\d.]+ s ago/s);
  await shows('.card[data-state="no"]', /< 10.*NO/s);
  await shows("#chosen-query", under);
  const grounds = await page.locator(".card").evaluateAll((cards) => cards.map((card) => getComputedStyle(card).backgroundColor));
  assert.notEqual(grounds[1], grounds[2]);

  await page.getByLabel(`Stop ${over}`).press("Enter");
  await page.locator('.card[data-state="yes"]').waitFor({ state: "detached" });
  for (let round = 0; round < 6; round++) assert.notEqual((await page.waitForRequest("**/v1/query")).postDataJSON().query, over);
  await page.reload();
  await shows("#chosen-query", under);
  assert.equal(await page.locator(".card").count(), 2);
});

test("groups are in natural order, paged and counted", async () => {
  const group = (/** @type {number} */ n) => ({ value: `f${n}`, status: "answer", verdict: n % 5 ? "no" : "yes", low: 1, high: 2, sensors: 1 });
  const groups = Array.from({ length: 45 }, (_, i) => group(45 - i));
  await page.route("**/v1/query", (route) => route.fulfill({ json: { ...group(1), verdict: undefined, unit: "", unreachable: 0, probed: 0, cost: 0, groups } }));
  await shows(`${CHOSEN} .meaning`, "Yes for f5, f10, f15, f20, f25 and 4 more. 45 groups: 9 yes, 36 no, 0 refused");
  await shows('.card[data-state="yes"] .outcome', "YES");
  assert.deepEqual((await page.locator("#groups td:first-child").allInnerTexts()).slice(8, 11), ["f9", "f10", "f11"]);
  await page.click("#groups >> text=Next");
  await page.waitForResponse("**/v1/query");
  await page.keyboard.press("Enter");
  await shows("#groups .pager", "41 to 45 of 45");
});

test("a label's value is browsed to and watched", async () => {
  await page.click("nav >> text=Browse");
  const feeders = page.locator("#catalog section", { has: page.getByRole("button", { name: "load" }) }).locator("details", { hasText: "feeder:" });
  await feeders.locator("summary").click();
  await feeders.getByRole("button", { name: "3", exact: true }).click();
  await page.keyboard.press("Enter");
  await shows(CHOSEN, /sum\(load\{feeder="3"\}\).*ANSWER/s);
});

test("a card says when its oldest sample is old", async () => {
  await page.route("**/v1/query", async (route) => {
    await route.fulfill({ json: { ...(await (await route.fetch()).json()), sample_age_ms: 41_000 } });
  });
  await ask('sum(load{feeder="5"})', "1000");
  await shows(`${CHOSEN} .terms`, /oldest sample 41(\.0)? s old/);
  await page.unrouteAll({ behavior: "wait" });
});

test("the repair list says why, and is copied as text", async () => {
  const body = { query: 'sum(load{feeder="4"})', accuracy: 1e9, deadline_ms: 5000, explain: true };
  const { sensor, station } = (await (await page.request.post(`${home}/v1/query`, { data: body })).json()).explain[0];
  await page.request.put(`${home}/v1/out-of-service/${sensor}`, { data: { reason: 'meter swap, "north"' } });
  await page.route("**/v1/query", async (route) => {
    const reply = await (await route.fetch()).json();
    reply.explain?.push(...Array.from({ length: 150 }, (_, i) => ({ station: "=1+1", sensor: `s${i}`, why: i ? "silent" : "too_slow" })));
    await route.fulfill({ json: reply });
  });
  await ask(body.query, "0");
  await shows(`${CHOSEN} .outcome`, "REFUSED");
  await page.click("#list-repairs");
  await shows("#repairs", "too slow for this deadline");
  await page.click("#copy-repairs");
  await shows("#repairs-note", "Copied");
  const copied = await page.evaluate(() => navigator.clipboard.readText());
  for (const line of [`${station}\t${sensor}\tout of service: meter swap, "north"\n`, "'=1+1\ts149\tsilent\n"]) assert.ok(copied.includes(line), copied);
  await page.unrouteAll({ behavior: "wait" });
  await page.request.delete(`${home}/v1/out-of-service/${sensor}`);
});

test("no view is wider than a phone", async () => {
  await page.setViewportSize({ width: 360, height: 740 });
  await ask('sum(load{feeder=~"1|2|3|4|5|6|7|8|9|10|11|12|13|14|15|16"}) by (feeder)', "5%");
  await shows("#groups", "ANSWER");
  for (const view of ["Live", "Sensors", "Browse", "Cluster", "Wall"]) {
    await page.click(`nav >> text=${view}`);
    await shows('nav [aria-current="true"]', view);
    if (view === "Cluster") await shows("#dear-questions", "Replies");
    assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), 360, view);
  }
});

test("a full board fits on a wall", async () => {
  await page.setViewportSize({ width: 1920, height: 1080 });
  const questions = Array.from({ length: 12 }, (_, i) => `query=${encodeURIComponent(`sum(load{feeder=~"1|2|3"}) by (feeder) > ${i}`)}`);
  await page.goto(`${home}/#wall?${questions.join("&")}`);
  await page.locator('.card[data-state="yes"]').nth(11).waitFor();
  const overflows = await page.locator("html, .card").evaluateAll((all) => all.map((element) => element.scrollHeight - element.clientHeight));
  assert.deepEqual(overflows, Array(13).fill(0));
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
  await shows(`${CHOSEN} .outcome`, "REFUSED");
  await shows(`${CHOSEN} .bound`, "No current value");
  await page.unrouteAll({ behavior: "wait" });
  await shows(`${CHOSEN} .outcome`, "ANSWER");
});

test("a board of slow questions is not taken for a lost server", async () => {
  const slow = { status: "answer", low: 777, high: 777, unit: "", sensors: 1, unreachable: 0, probed: 0, cost: 0 };
  let [open, most] = [0, 0];
  await page.route("**/v1/query", async (route) => {
    most = Math.max(most, open += route.request().postDataJSON().query.includes(">") ? 1 : 0);
    await new Promise((resolve) => setTimeout(resolve, 300));
    open -= route.request().postDataJSON().query.includes(">") ? 1 : 0;
    await route.fulfill({ json: slow });
  });
  await page.goto(`${home}/#live?${Array.from({ length: 12 }, (_, i) => `query=sum(load)>${i}`).join("&")}`);
  await page.locator(".bound", { hasText: "777" }).nth(11).waitFor();
  assert.ok(most <= 5, `${most} requests at once`);
  await page.unrouteAll({ behavior: "wait" });
});

test("a mistake ends with the inventory that mends it", async () => {
  const { explain } = await (await page.request.post(`${home}/v1/query`, { data: { query: "sum(load)", accuracy: 1e9, deadline_ms: 5000, explain: true } })).json();
  await ask('sum(load{bay="new"})', "1000");
  await shows(`${CHOSEN} .outcome`, "MISTAKE");
  await page.request.patch(`${home}/v1/inventory`, { data: `id,bay\n${explain[0].sensor},new\n` });
  await shows(`${CHOSEN} .outcome`, "ANSWER");
});

test("markup in a question stays text", async () => {
  await ask('sum(load{feeder="<img src=x>"})', "1");
  await shows(`${CHOSEN} .meaning`, "<img src=x>");
  assert.equal(await page.locator("main img").count(), 0);
  await shows(`${CHOSEN} .bound`, "No current value");
});

test("the cluster view compares field cost with streaming", async () => {
  await page.click("nav >> text=Cluster");
  await shows("#totals", /Share of streaming[\d.]+%/);
  await shows("#servers", "leader");
});

test("the cluster view ranks questions and clients by cost", async () => {
  const text = "<b>night desk</b>";
  await page.request.post(`${home}/v1/query`, { data: { query: "sum(load)", accuracy: 0, deadline_ms: 2000, client: text } });
  await page.click('nav a[data-view="cluster"]');
  await shows("#dear-questions td", /^sum\(load\)$/);
  await shows("#dear-clients", `local/${text}`);
  await shows("#rankings-note", /replies and \d+ refusals/);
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
  step = -step; // A new inventory lowers the totals.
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
  await shows(`${CHOSEN} .outcome`, "ANSWER");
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
  await page.click("nav >> text=Sensors");
  await ask('sum(load{feeder="2"})', "0");
  await shows("#sensors-title", /\d+ sensors: .* 0 blocking/);
  await page.click("#cut");
  await shows(`${CHOSEN} .outcome`, "REFUSED");
  await shows("#sensors-title", /[1-9]\d* blocking/);
  const station = /Cut (\S+)\./.exec(await page.innerText("#sandbox-note"))?.[1];
  await shows("#blockers", `✕ ${station}`);
});

test("with its server killed, the page shows no value, and links to another", async () => {
  await page.selectOption("#victim", "1");
  await page.click("#kill");
  await shows(`${CHOSEN} .meaning`, "lost its server");
  await shows(`${CHOSEN} .bound`, "No current value");
  await shows("#connection", "No connection");
  const elsewhere = await browser.newPage();
  await elsewhere.goto(await page.getByRole("link", { name: "server 2" }).getAttribute("href") ?? "");
  await elsewhere.locator(CHOSEN, { hasText: "ANSWER" }).waitFor();
  await elsewhere.close();
  await shows(`${CHOSEN} .outcome`, "ANSWER");
});
