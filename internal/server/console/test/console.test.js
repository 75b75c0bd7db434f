// Drives the console against a running `bracket up`. browser_test.go starts both.
import assert from "node:assert/strict";
import { after, afterEach, beforeEach, test } from "node:test";
import { chromium } from "playwright-core";

const home = process.env.CONSOLE_URL ?? "";
const CHOSEN = '.card:has([aria-pressed="true"])';
/** @type {Reply} */
const NO = { status: "answer", verdict: "no", low: 2830, high: 2847, unit: "kW", sensors: 9, unreachable: 0, probed: 0, cost: 0 };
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
  page.on("request", (request) => request.url().startsWith(new URL(page.url()).origin) || request.isNavigationRequest() ||
    /^http:\/\/127\.0\.0\.1:\d+\/readyz\?/.test(request.url()) || problems.push(`loaded ${request.url()}`));
  await page.goto(home);
  await shows(`${CHOSEN} .outcome`, "ANSWER");
});
afterEach(async () => {
  await page.unrouteAll({ behavior: "ignoreErrors" });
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

test("an all-clear is not shown beside a lost connection", async () => {
  let silent = false;
  await page.route(/v1\/questions(\?|$)/, (route) => silent || route.fulfill({ json: { questions: [{ name: "over", query: "max(load) > 9", parts: [{ state: "no" }] }] } }));
  await shows("#holding", "No alarm holds");
  silent = true;
  await page.route(/v1\/status|readyz/, (route) => route.abort());
  await shows("#connection", "No connection");
  assert.match(await page.innerText("#holding"), /The alarms are not known/);
});

test("a label's value is browsed to and watched", async () => {
  await page.click("nav >> text=Browse");
  const feeders = page.locator("#catalog section", { has: page.getByRole("button", { name: "load", exact: true }) }).locator("details", { hasText: "feeder:" });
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

test("a card with an age asks with it, keeps it in its link, and says how old its answer is", async () => {
  await page.selectOption("#age", "6000");
  const asked = page.waitForRequest((request) => request.url().endsWith("/v1/query") && request.postDataJSON().max_age_ms === 6000);
  await ask('sum(load{feeder="5"})', "1000");
  await asked;
  assert.equal(Number(await page.inputValue("#age")), 0);
  await page.reload();
  await shows(`${CHOSEN} .terms`, /age up to 6 s · as of .* ago/);
  await shows(`.card:not(${CHOSEN}) .terms`, /ms · asked .* ago/);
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
  await shows("#copy-note", "Copied");
  const copied = await page.evaluate(() => navigator.clipboard.readText());
  for (const line of [`${station}\t${sensor}\tout of service: meter swap, "north"\n`, "'=1+1\ts149\tsilent\n"]) assert.ok(copied.includes(line), copied);
  await page.unrouteAll({ behavior: "wait" });
  await page.request.delete(`${home}/v1/out-of-service/${sensor}`);
});

test("no view is wider than a phone", async () => {
  await page.setViewportSize({ width: 360, height: 740 });
  await ask('sum(load{feeder=~"1|2|3|4|5|6|7|8|9|10|11|12|13|14|15|16"}) by (feeder)', "5%");
  await shows("#groups", "ANSWER");
  for (const view of ["Live", "Sensors", "Alarms", "Meters", "Browse", "Cluster", "Wall"]) {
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
  await shows("#rankings-note", /replies in the last minute, and \d+ refusals in the last hour/);
  await page.setViewportSize({ width: 1366, height: 768 });
  assert.ok(await page.evaluate(() => (document.querySelector("#dear-clients td")?.clientWidth ?? 0) > 120));
  await Promise.all([page.waitForRequest("**/v1/costs?since=3600000ms"), page.selectOption("#cost-span", "hour")]);
  await shows("#rankings-note", "replies in the last hour");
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

/**
 * Has the server's replies say more.
 * @param {string} path
 * @param {(reply: any, request: any) => object} change
 */
function doctor(path, change) {
  return page.route(`**/${path}*`, async (route) => {
    const reply = await (await route.fetch()).json();
    await route.fulfill({ json: { ...reply, ...change(reply, route.request().postDataJSON()) } });
  });
}

/** @param {string} query */
async function sensorsOf(query) {
  const data = { query, accuracy: 1e9, deadline_ms: 5000, explain: true };
  return /** @type {Explanation[]} */ ((await (await page.request.post(`${home}/v1/query`, { data })).json()).explain);
}

test("a hold of healing shows on every view until it ends", async () => {
  assert.ok((await page.request.put(`${home}/v1/healing/hold`, { data: { for_ms: 600_000, reason: "<b>new disk</b>" } })).ok());
  await page.click("header >> text=Healing is held");
  await shows("#partitions", /Healing is held until \d.*: <b>new disk<\/b>/);
  assert.ok((await page.request.delete(`${home}/v1/healing/hold`)).ok());
  await page.locator("#healing-brief").waitFor({ state: "hidden" });
  assert.ok(await page.isHidden("#partitions"));
});

test("a reply that cannot be shown stops nothing, and leaves no all-clear", async () => {
  let broken = false;
  const reply = () => (broken ? { ...NO, status: "refusal", reason: "unreachable", verdict: "unknown", blocked_stations: [null] } : NO);
  await page.route(/v1\/questions(\?|$)/, (route) =>
    route.fulfill({ json: { questions: [{ name: "over", query: "max(load) > 9", reply: reply(), parts: broken ? [null] : [{ state: "no" }] }] } }));
  await page.route("**/v1/query", (route) => route.fulfill({ json: reply() }));
  await doctor("v1/status", () => (broken ? { servers: [null] } : {}));
  await shows("#holding", "No alarm holds");
  broken = true;
  await shows("#holding", "The alarms are not known");
  await shows(CHOSEN, "could not show");
  for (let poll = 0; poll < 3; poll++) await page.waitForResponse("**/v1/status");
  broken = false;
  await shows("#holding", "No alarm holds");
  await shows(`${CHOSEN} .outcome`, "NO");
  await page.unrouteAll({ behavior: "wait" });
  assert.ok(problems.splice(0).length > 0);
});

test("marks of service follow the inventory back after a rollback", async () => {
  let marked = true;
  const version = () => ({ inventory_version: marked ? 900 : 800 });
  await doctor("v1/status", () => ({ ...version(), out_of_service: Number(marked) }));
  await doctor("v1/sensors", ({ sensors }) => ({ ...version(), matched: marked ? 7 : 0, sensors }));
  await page.locator("#out-note", { hasText: "7 sensors" }).waitFor({ state: "attached" });
  marked = false;
  await page.locator("#out-note", { hasText: "Every sensor is in service." }).waitFor({ state: "attached" });
  await page.unrouteAll({ behavior: "wait" });
});

test("lost partitions, absent servers and moves are shown, with the latest move first", async () => {
  const move = { partition: 1, from: [1, 2, 3], to: [1, 3, 4], rebuilt: false, at_ms: Date.now() };
  await doctor("v1/status", ({ field }) => ({
    field: { ...field, partitions: [{ partition: 2, sensors: 9, stations: 1, servers: [1, 4, 5], ready: [] }] },
    healing: {
      enabled: true, moves: [move], moving: [{ ...move, partition: 2, to: [], rebuilt: true, at_ms: 0 }],
      absent: [{ server: 2, partitions: 1, returns_in_ms: 0 }, { server: 3, partitions: 0, returns_in_ms: 540_000 }],
    },
  }));
  await page.click("header >> text=✕ 1 partition lost · ◐ 1 partition moving");
  await shows("#partitions", /Server 2 is absent. It has 1 partition yet to move.Server 3 is back.* in 9 min.*stand at their limits/);
  await shows("#moves", /–rebuilt from the field◐ not yet.*1, 3, 4copied\d/);
});

test("rankings put the worst blockers first, tell of gaps, and go with the server", async () => {
  const sensors = [{ name: "once", refusals: 1, alone: 1 }, { name: "together", refusals: 1500 }];
  await doctor("v1/refusals", () => ({ sensors, stations: [{ name: "north", refusals: 1500 }], kept_from_ms: Date.now() - 60_000 }));
  await page.click("nav >> text=Cluster");
  await shows("#blocking-stations", "north");
  assert.deepEqual(await page.locator("#blocking-sensors td:first-child").allInnerTexts(), ["together", "once"]);
  await shows("#rankings-note", "reaches back");
  await page.route("**/v1/**", (route) => route.abort());
  await shows("#rankings-note", "could not be read");
  assert.equal(await page.locator("#dear-questions td, #blocking-sensors td").count(), 0);
});

test("lists that are cut say so, and the repair list has the card's blockers and the true cause", async () => {
  const all = await sensorsOf("sum(load)");
  const [slow, outside] = [all.slice(0, 100), all.slice(100, 250)].map((some) => some.map(({ sensor }) => sensor));
  await doctor("v1/status", ({ field }) => ({ field: { ...field, out_of_range: 150, out_of_range_sensors: outside } }));
  await doctor("v1/query", (reply, request) => ({
    out_of_range: outside.slice(0, 100),
    ...(request.explain
      ? { explain: reply.explain?.map((/** @type {Explanation} */ s) => ({ ...s, why: outside.includes(s.sensor) ? "bad_reading" : "probed" })) }
      : { status: "refusal", reason: "too_slow", blockers: slow, blocked_stations: [{ station: "north", sensors: slow, silent_ms: 0 }] }),
  }));
  await ask("sum(load)", "50%");
  await shows("#chosen-query", /^sum\(load\)$/);
  await shows("#blockers", "only the first 100");
  await shows("#facts", "and at least 95 more");
  await page.click("#list-repairs");
  await shows("#repairs-note", "At least 250 sensors");
  await page.click("#copy-repairs");
  await shows("#copy-note", "250 rows");
  const copied = await page.evaluate(() => navigator.clipboard.readText());
  assert.deepEqual([copied.match(/too slow/g)?.length, copied.match(/outside its limits/g)?.length], [100, 150]);
});

test("a repair list gives reasons as they were written, and says when it is out of date", async () => {
  const [{ sensor }] = await sensorsOf('sum(load{feeder="6"})');
  await page.request.put(`${home}/v1/out-of-service/${sensor}`, { data: { reason: "12/3" } });
  await ask(`sum(load{id="${sensor}"})`, "1");
  await shows(`${CHOSEN} .meaning`, "out of service");
  await page.click("#list-repairs");
  await shows("#repairs td", /^out of service: 12\/3$/);
  await page.click("#copy-repairs");
  await shows("#copy-note", "Copied 1 row.");
  await shows("#repairs-note", /^1 sensor in trouble at [^✕]*$/);
  await page.request.delete(`${home}/v1/out-of-service/${sensor}`);
  await shows("#repairs-note", "out of date");
  await doctor("v1/query", () => ({ status: "refusal", reason: "no_quorum", low: -Number.MAX_VALUE, high: Number.MAX_VALUE, sensors: 0, explain: undefined }));
  await shows(`${CHOSEN} .bound`, "No current value");
  await page.click("#list-repairs");
  await shows("#repairs-note", "majority");
});

test("opening Sensors changes no card's result, and a tap reads the plot", async () => {
  await doctor("v1/query", (_, request) => (request.explain ? { status: "refusal", reason: "overloaded" } : {}));
  await page.click("nav >> text=Sensors");
  await shows("#sensors-title", "sensors:");
  await shows(`${CHOSEN} .outcome`, "ANSWER");
  const box = await page.locator("#intervals").boundingBox();
  await page.dispatchEvent("#intervals", "click", { clientX: (box?.x ?? 0) + 200, clientY: (box?.y ?? 0) + 50 });
  await shows("#pointed", " at ");
});

test("slow cards leave connections for a quick one", async () => {
  const reply = { status: "answer", low: 777, high: 777, unit: "", sensors: 1, unreachable: 0, probed: 0, cost: 0 };
  await page.route("**/v1/query", (route) => route.request().postDataJSON().deadline_ms > 1000 || route.fulfill({ json: reply }));
  const slow = Array.from({ length: 6 }, (_, i) => `query=sum(load)>${i}&deadline_ms=60000`);
  await page.goto(`${home}/#live?${slow.join("&")}&query=sum(load)>7&deadline_ms=1000`);
  await shows(".bound", "777");
});

test("a quantity with a space is quoted, and Browse stays open through a new inventory", async () => {
  let version = 1e6;
  await doctor("v1/status", () => ({ inventory_version: version }));
  await doctor("v1/catalog", () => ({ quantities: [{ name: "air flow", unit: "", sensors: version, min: 0, max: 1, labels: [{ name: "duct", distinct: 1, values: ["a"] }] }] }));
  await page.click("nav >> text=Browse");
  await page.click("text=duct: 1 value");
  await page.getByRole("button", { name: "a", exact: true }).waitFor();
  version++;
  await shows("#catalog h2", "1,000,001");
  await page.getByRole("button", { name: "a", exact: true }).click();
  assert.equal(await page.inputValue("#query"), 'max("air flow"{duct="a"})');
});

test("a typo goes back to the form, and the corrected question takes its card's place", async () => {
  await ask("sum(lod)", "7");
  await shows(`${CHOSEN} .outcome`, "MISTAKE");
  assert.deepEqual([await page.inputValue("#query"), await page.inputValue("#accuracy")], ["sum(lod)", "7"]);
  await shows("#mistake", "lod");
  await ask("sum(load)", "50%");
  await shows(CHOSEN, /sum\(load\).*ANSWER/s);
  assert.equal(await page.locator(".card").count(), 2);
});

test("a card is edited in its place, and its title goes with the link", async () => {
  await ask("sum(load) > 1", "");
  await page.locator(".card .edit").first().click();
  await page.fill("#title", "<b>North</b>");
  await ask("max(load) > 1", "");
  await shows(CHOSEN, "<b>North</b>max(load) > 1");
  await page.getByLabel("Edit sum(load) > 1").click();
  await page.click("#keep");
  await ask("sum(load) > 2", "");
  await page.reload();
  await shows("#chosen-query", "> 2");
  assert.deepEqual(await page.locator(".card .asked").allTextContents(), ["<b>North</b>max(load) > 1", "sum(load) > 1", "sum(load) > 2"]);
  await page.locator(".card .outcome").first().click();
  await page.click("nav >> text=Sensors");
  await shows("#sensors-title", "1,500 sensors");
});

test("Browse does not keep another question's accuracy", async () => {
  await page.fill("#accuracy", "400");
  await page.click("nav >> text=Browse");
  await page.locator("#catalog").getByRole("button", { name: "voltage", exact: true }).click();
  assert.equal(await page.inputValue("#accuracy"), "1%");
});

test("a wall names each group with its own interval, and cuts no question short", async () => {
  await page.setViewportSize({ width: 1920, height: 1080 });
  const groups = [["9", 2060], ["17", 3850], ["10", 3000]].map(([value, low]) => ({ value, status: "answer", low, high: Number(low) + 40, sensors: 1 }));
  await page.route("**/v1/query", (route) => route.fulfill({ json: { ...NO, verdict: undefined, low: 2060, high: 3890, groups } }));
  const long = (/** @type {number} */ n) => `sum(load{feeder=~"${Array.from({ length: 50 }, (_, i) => n + i).join("|")}"}) - sum(solar) by (feeder)`;
  await page.goto(`${home}/#wall?${Array.from({ length: 9 }, (_, i) => new URLSearchParams({ query: long(i), accuracy: "2%" })).join("&")}`);
  await page.locator(".card", { hasText: /feeder 173,850 to 3,890 kW\s*feeder 103,000 to 3,040 kWfeeder 92,060 to 2,100 kW/ }).nth(8).waitFor();
  assert.equal(await page.locator(".query").evaluateAll((all) => all.filter((text) => text.scrollHeight > text.clientHeight + 1).length), 0);
  assert.ok(await page.evaluate(() => document.querySelector(".more li")?.getBoundingClientRect().left === document.querySelector(".more")?.getBoundingClientRect().left));
});

test("a ranking that one dead meter refuses still shows its highest", async () => {
  const listed = [130, 101, 99].map((value) => ({ id: `t${value}`, low: value, high: value }));
  await page.route("**/v1/query", (route) => route.fulfill({ json: {
    ...NO, status: "refusal", reason: "unreachable", verdict: undefined, low: 99, high: 101, reachable: { sensors: 3, low: 99, high: 99, listed },
  } }));
  await ask("topk(3, temperature)", "1");
  await shows(CHOSEN, /REFUSEDt130130 kW\s*t101101 kW.*The true ranking may differ/s);
});

test("a steady count's axis has whole numbers", async () => {
  await page.route("**/v1/query", (route) => route.fulfill({ json: { ...NO, verdict: undefined, low: 4, high: 4 } }));
  await ask("count(load > 1)", "0");
  await shows(`${CHOSEN} .bound`, /^4 /);
  const labels = await page.evaluate(() => new Promise((resolve) => {
    /** @type {string[]} */
    const drawn = [];
    CanvasRenderingContext2D.prototype.fillText = (/** @type {string} */ text) => (text === "now" ? resolve([...drawn]) : drawn.push(text));
  }));
  assert.deepEqual(labels, ["3", "4", "5"]);
});

test("a count's list says that it is no ranking, and offers one", async () => {
  await ask('count(temperature{station!="a>b"} > 50)', "500");
  await shows("#listed-note", "This is no ranking");
  await page.click("#rank");
  await shows("#chosen-query", 'topk(20, temperature{station!="a>b"})');
});

test("alarms are found by their question, and their line is on every view", async () => {
  await serveQuestions([alarm("a"), alarm("sag", { query: "min(voltage) < 220", parts: [{ state: "holds" }] })]);
  for (const view of ["Sensors", "Meters", "Browse", "Cluster", "Wall", "Alarms"]) {
    await page.click(`nav >> text=${view}`);
    await shows('nav [aria-current="true"]', view);
    await shows("#holding", "1 holding: sag");
  }
  await page.fill("#alarm-filter", "Voltage");
  assert.deepEqual(await page.locator("#alarms td a").allInnerTexts(), ["sag"]);
});

test("on a phone, the first answer is on the first screen however many alarms hold", async () => {
  await page.setViewportSize({ width: 360, height: 640 });
  await serveQuestions(Array.from({ length: 20 }, (_, i) => alarm(`overload-of-the-north-district-${i}`, { parts: [{ state: i % 2 ? "holds" : "unknown" }] })));
  await shows("#holding-brief", "10 holding. ✕ Cannot tell: 10.");
  const card = await page.locator(".card").boundingBox();
  assert.ok(card && card.y + card.height < 400, JSON.stringify(card));
});

test("a storm of one question's alarms hides no other, and the form says all that an acknowledgement takes in", async () => {
  const hold = { state: "holds", hold: 7, raised_at_ms: Date.now() };
  const parts = [{ ...hold, others: 40 }, ...Array.from({ length: 9 }, (_, i) => ({ ...hold, sensor: `t${i}` }))];
  await serveQuestions([alarm("hot", { each: true, parts }), alarm("sag", { severity: "info", parts: [hold] })]);
  await shows("#holding", /11 holding: hot \[10 alarms\] \(critical\) since .*, sag \(info\) since/);
  await page.click("nav >> text=Alarms");
  await page.getByLabel("Acknowledge hot [40 other sensors]").click();
  assert.ok(await page.getByLabel("Also the 9 other alarms of hot").isChecked());
});

test("a storm is as old as its first alarm, and an acknowledgement names those that it skipped", async () => {
  const first = Date.now() - 3 * 86_400_000;
  const parts = [1, 2, 3, 4].map((n) => ({ state: "holds", group: `g${n}`, hold: 7, raised_at_ms: n === 2 ? first : Date.now() }));
  await serveQuestions([alarm("hot", { parts })]);
  await shows("#holding", `since ${await page.evaluate((ms) => new Date(ms).toLocaleString(), first)}`);
  await page.route("**/acknowledge?*", (route) => route.fulfill({ json: { alarms: parts.slice(1) } }));
  await page.click("nav >> text=Alarms");
  await page.getByLabel("Acknowledge hot [g1]").click();
  await page.getByLabel("Also the 3 other alarms of hot").check();
  await page.click("#acknowledge .primary");
  await shows("#changed", /Acknowledged 3 alarms of hot at .* Skipped, since .*: g1/);
});

test("an edit leaves the spaces in a label that it does not touch", async () => {
  await serveQuestions([alarm("a", { labels: { desk: " north " } })]);
  await page.route("**/v1/questions/a?*", (route) => route.fulfill({ json: {} }));
  await page.click("nav >> text=Alarms");
  await page.getByLabel("Edit a").click();
  const [sent] = await Promise.all([page.waitForRequest("**/v1/questions/a?*"), page.click("#alarm-form .primary")]);
  assert.deepEqual(sent.postDataJSON().labels, { desk: " north " });
});

test("a small wall's refusals can be read", async () => {
  await page.setViewportSize({ width: 1366, height: 768 });
  await page.route("**/v1/query", (route) => route.fulfill({ json: { ...NO, status: "refusal", reason: "unreachable", verdict: undefined } }));
  await page.goto(`${home}/#wall?${Array.from({ length: 12 }, (_, i) => `query=${encodeURIComponent(`sum(load) > ${i}`)}`).join("&")}`);
  await page.locator(".card", { hasText: "REFUSED" }).nth(11).waitFor();
  const sizes = await page.locator(".card > :is(.meaning, .terms)").evaluateAll((all) => all.map((text) => parseFloat(getComputedStyle(text).fontSize)));
  assert.ok(Math.min(...sizes) >= 11, `${sizes}`);
  assert.equal(await page.locator(".card").evaluateAll((all) => all.filter((card) => card.scrollHeight > card.clientHeight + 1).length), 0);
});

test("a chart's span is in its link", async () => {
  await serveQuestions([alarm("a")]);
  await page.goto(`${home}/#alarms?standing=a`);
  await page.selectOption("#history-span", "4 hours");
  await page.waitForURL(/span_ms/);
  const link = page.url();
  await page.goto("about:blank");
  const [request] = await Promise.all([page.waitForRequest(/v1\/replies/), page.goto(link)]);
  const search = new URL(request.url()).searchParams;
  assert.equal(Number(search.get("until_ms")) - Number(search.get("from_ms")), 4 * 3_600_000);
});

test("a plain alarm has only fields that the last release knows, and a change whose reply is lost is not called refused", async () => {
  await page.click("nav >> text=Alarms");
  await page.route("**/v1/questions/lost?*", (route) => route.abort());
  await page.click("#add-alarm");
  await page.fill('#alarm-form [name="name"]', "lost");
  await page.fill('#alarm-form [name="query"]', "sum(load) > 1");
  const [request] = await Promise.all([page.waitForRequest((sent) => sent.method() === "PUT"), page.keyboard.press("Enter")]);
  assert.deepEqual(Object.keys(request.postDataJSON()), ["query", "for_ms", "every_ms", "deadline_ms", "skip_out_of_service"]);
  await shows("#alarm-form .notice", "may or may not have been made");
});

test("a list of sensors that is cut says so", async () => {
  await ask("count(load > -1e6)", "0");
  await shows("#listed-note", "1,500 surely, and 0 more perhaps.");
  await shows("#listed-note", "Only the first 1,000 are listed.");
});

test("a long history is read page by page, has only its own question's replies, and says where it stops", async () => {
  const question = { name: "a", query: "sum(load)", every_ms: 20, deadline_ms: 20, parts: [{ state: "answered" }] };
  const newest = Date.now();
  await page.route(/v1\/questions(\?|$)/, (route) => route.fulfill({ json: { questions: [question] } }));
  let records = Array.from({ length: 70_000 }, (_, i) => (
    { at_ms: newest - 20 * i, question: i === 5 ? "b" : "a", query: i === 6 ? "max(load)" : question.query, status: "answer", low: 1, high: 2 }));
  await page.route("**/v1/replies?*", (route) => {
    const search = new URL(route.request().url()).searchParams;
    const [until, limit] = [Number(search.get("until_ms")), Number(search.get("limit"))];
    return route.fulfill({ json: { replies: records.filter(({ at_ms }) => at_ms <= until).slice(0, limit), missing_servers: [3] } });
  });
  await page.goto(`${home}/#alarms?standing=a`);
  await shows("#history-note", /server 3 are missing.*too many records/);
  records = records.slice(0, 25_000);
  await page.click("#renew-history");
  await shows("#history-note", /24,998 answers within 1 to 2, and 0 refusals(?!.*too many)/);
});

/**
 * @param {string} name
 * @param {Partial<Standing>} more
 * @returns {Standing}
 */
function alarm(name, more = {}) {
  return { name, edition: "1", query: "sum(load) > 3000", every_ms: 1000, deadline_ms: 1000, parts: [{ state: "no" }], reply: NO, ...more };
}

/** @param {Standing[]} questions may be changed later */
function serveQuestions(questions) {
  return page.route(/v1\/questions(\?|$)/, (route) => route.fulfill({ json: { questions } }));
}

/**
 * Serves a record of the question "a", with replies that many seconds old.
 * @param {number[]} ages
 * @param {(age: number) => Partial<Replies["replies"][0]>} more
 */
async function serveRecord(ages, more = () => ({})) {
  const replies = ages.map((age) => ({ ...NO, ...more(age), at_ms: Date.now() - 1000 * age, question: "a", query: alarm("a").query }));
  const record = { missing_servers: /** @type {number[]} */ ([]), damaged: false, fails: false };
  await page.route("**/v1/replies?*", (route) => {
    const until = Number(new URL(route.request().url()).searchParams.get("until_ms"));
    return record.fails ? route.abort() : route.fulfill({ json: { ...record, replies: replies.filter(({ at_ms }) => at_ms <= until) } });
  });
  return record;
}

test("only the alarms' own view asks for the rows that are quiet", async () => {
  await page.waitForRequest("**/v1/questions?brief=true");
  await Promise.all([page.waitForRequest("**/v1/questions"), page.click("nav >> text=Alarms")]);
});

test("an alarm that leaves sensors out says so in its row, its chart and the line above", async () => {
  const partial = { skipped: ["m1", "m2"], low: 2500, high: 2510 };
  await serveQuestions([alarm("a", { reply: { ...NO, ...partial } })]);
  await serveRecord([1, 2, 3], (age) => (age < 3 ? partial : {}));
  await page.goto(`${home}/#alarms?standing=a`);
  await shows("#alarms table", "Leaves out 2 sensors, out of service: m1, m2");
  await shows("#holding", "left out of a.");
  await shows("#history-note", /3 answers.*2 of them left out sensors/);
});

test("what lies inside its margin is not called silent", async () => {
  const silent = { blockers: ["m9"], blocked_stations: [{ station: "north", sensors: ["m9"], silent_ms: 9000 }] };
  /** @type {Reply} */
  const oneDead = { ...NO, ...silent, status: "refusal", reason: "unreachable", verdict: "unknown", unreachable: 1 };
  const sensor = { query: "count(oil > 95) > 0", each: true, clear_margin: 2, parts: [{ sensor: "m1", state: "unknown" }] };
  await serveQuestions([
    alarm("quiet", sensor), alarm("beside", { ...sensor, reply: { ...NO, verdict: "yes" } }),
    alarm("blind", { ...sensor, reply: oneDead, parts: [{ sensor: "m9", state: "unknown" }] }),
    alarm("feeders", { clear_margin: 2, parts: [{ group: "17", state: "unknown" }], reply: { ...oneDead, groups: [{ ...NO, value: "17" }] } }),
  ]);
  await page.goto(`${home}/#alarms`);
  await shows("#alarms tr", /blind.*Silent for 9 s: m9/);
  for (const row of [/quiet.*Inside its limit/, /feeders.*Inside its limit/, /beside.*inside its margin/]) await shows("#alarms tr", row);
  assert.equal(await page.locator("#alarms tr", { hasText: /silent/i }).count(), 1);
});

test("a longer period paints over no earlier outage", async () => {
  await serveQuestions([alarm("a", { every_ms: 60_000 })]);
  (await serveRecord([1, 2, 39, 40], () => ({ every_ms: 1000, deadline_ms: 1000 }))).damaged = true;
  await page.goto(`${home}/#alarms?standing=a`);
  await shows("#history-note", "blank for 35 s");
});

test("a site with very many labels' values is offered its questions", async () => {
  const values = Array.from({ length: 1000 }, (_, i) => `v${i}`);
  const labels = Array.from({ length: 7 }, (_, i) => ({ name: `l${i}`, distinct: values.length, values }));
  const quantities = Array.from({ length: 30 }, (_, i) => ({ name: `q${i}`, unit: "", sensors: 1000, min: 0, max: 1, labels }));
  await page.route("**/v1/catalog", (route) => route.fulfill({ json: { quantities } }));
  await page.reload();
  await shows("#examples", "max(q0)");
});

test("an alarm gives the age of its reply", async () => {
  await serveQuestions([alarm("a", { age_ms: 50_000 })]);
  await page.click("nav >> text=Alarms");
  await shows("#alarms table", /asked 5\d(\.\d)? s ago/);
  await shows("#holding", "asked 50 s ago");
});

test("a chart goes by the server's clock, says when it is old, and is renewed by its name", async () => {
  await serveQuestions([alarm("a")]);
  await serveRecord([1, 2]);
  await page.clock.setSystemTime(Date.now() - 300_000);
  await page.reload();
  await shows("#connection", "servers up");
  await page.goto(`${home}/#alarms?standing=a`);
  await shows("#history-note", ": 2 answers");
  await page.clock.setSystemTime(Date.now());
  await shows("#history-age", "Out of date");
  await page.click("#alarms td a");
  await page.locator("#history-age").waitFor({ state: "hidden" });
  await shows("#history-note", ": 2 answers");
});

test("a chart's notes end with their faults, and say where a damaged record is blank", async () => {
  await serveQuestions([alarm("a")]);
  const record = Object.assign(await serveRecord([1, 2, 34]), { fails: true, missing_servers: [3], damaged: true });
  await page.goto(`${home}/#alarms?standing=a`);
  await shows("#history-note", "could not be read");
  record.fails = false;
  await shows("#history-note", "server 3 are missing");
  record.missing_servers = [];
  await shows("#history-note", /refusals\. Some records may be lost.*blank for 30 s from \d/);
});

test("neither figures nor one alarm's groups hide a blind alarm", async () => {
  const questions = [..."abcdef"].map((name) => alarm(name, { accuracy: 0, parts: [{ state: "unknown" }] }));
  await serveQuestions(questions);
  await shows("#holding", /^No alarm is set.*6 standing figures/);
  questions.push(alarm("many", { parts: [..."1234567"].map((group) => ({ group, state: "unknown" })) }), alarm("one", { parts: [{ state: "unknown" }] }));
  await shows("#holding", "Cannot tell: many [1, 2, 3, 4, 5 and 2 more]; one.");
});

test("Find knows a sensor beyond the first thousand, and values have their unit", async () => {
  await ask("count(load > -1e6)", "0");
  await shows("#listed table", /\d kWsurely/);
  /** @type {Reply} */
  const { certain = [], listed = [] } = await (await page.request.post(`${home}/v1/query`, { data: { query: "count(load > -1e6)", accuracy: 0, deadline_ms: 2000, list: true } })).json();
  await page.route("**/v1/query", (route) => route.fulfill({ json: { ...NO, certain, listed: listed.map((sensor) => ({ ...sensor, low: -777, high: -777 })) } }));
  await shows("#listed table", "-777 kW");
  const beyond = certain.find((id) => !listed.some((sensor) => sensor.id.includes(id))) ?? "";
  await page.fill("#listed-filter", beyond);
  await shows("#listed table", `${beyond}Not listedsurely`);
});

test("a click anywhere on a card chooses it", async () => {
  await ask("max(load) > 1", "");
  await shows("#chosen-query", "max(load) > 1");
  const first = page.locator(".card").first();
  await first.locator(".outcome").click();
  await shows("#chosen-query", await first.locator(".asked").innerText());
});

test("coming back to the alarms is not taken for trouble, unless they then stay away", async () => {
  await serveQuestions([alarm("a")]);
  await shows("#holding", "No alarm holds");
  const hide = (/** @type {boolean} */ value) => page.evaluate((value) => void Object.defineProperty(document, "hidden", { value, configurable: true }), value);
  await hide(true);
  await page.waitForTimeout(4500);
  await page.route(/v1\/questions(\?|$)/, () => {});
  await hide(false);
  await shows("#holding", "Asking for the alarms");
  await shows("#holding", "The alarms are not known");
});

test("the sensors' plot goes as soon as its card loses the server", async () => {
  await page.click("nav >> text=Sensors");
  await shows("#sensors-title", "probed");
  await page.route("**/v1/query", (route) => route.request().postDataJSON().explain || route.abort());
  await shows(CHOSEN, "lost its server");
  assert.equal(await page.innerText("#sensors-title"), "Sensors");
});

test("a group that has gone says why, and the keyboard follows an alarm that moves", async () => {
  const questions = [alarm("a"), alarm("b")];
  await serveQuestions(questions);
  await page.click("nav >> text=Alarms");
  await page.getByRole("link", { name: "b", exact: true }).focus();
  questions.push(alarm("c", { parts: [{ group: "17", state: "unknown" }] }));
  await shows("#alarms tr.alarm", /c \[17\].*retired, relabelled or left out/);
  await shows("a:focus", /^b$/);
});

test("a chart does not outlast its token", async () => {
  await serveQuestions([alarm("a")]);
  await page.goto(`${home}/#alarms?standing=a`);
  await shows("#history-note", "answers");
  await page.route("**/v1/**", (route) => route.fulfill({ status: 401, json: { error: "no", code: "unauthorized" } }));
  await page.locator("#history").waitFor({ state: "hidden" });
  assert.match(await page.locator("#sign-in").evaluate((dialog) => getComputedStyle(dialog, "::backdrop").backgroundColor), /^rgb\(/);
});

test("a server that restarts alone does not make the page forget the others", async () => {
  await shows("#connection", "3 of 3");
  /** @type {Status} */
  const status = await (await page.request.get(`${home}/v1/status`)).json();
  const servers = status.servers?.map((server) => ({ ...server, http: undefined }));
  await page.route("**/v1/status", (route) => route.fulfill({ json: { ...status, ready: false, servers } }));
  await shows("#elsewhere", /server 2.*server 3/);
});

test("a double click stops one card", async () => {
  await page.goto(`${home}/#live?${[1, 2, 3, 4, 5].map((n) => `query=sum(load)>${n}`).join("&")}`);
  await page.locator('.card[data-state="yes"]').nth(4).waitFor();
  await page.locator(".stop").first().dblclick({ delay: 80 });
  assert.equal(page.url().match(/query=/g)?.length, 4);
});

test("a question from Browse can be made a decision", async () => {
  await page.click("nav >> text=Browse");
  await page.locator("#catalog").getByRole("button", { name: "load", exact: true }).click();
  await page.keyboard.type(" > 1000\n");
  await shows(`${CHOSEN} .outcome`, "YES");
});

test("a click near the end of the plot zooms to the very end, and says what is shown", async () => {
  await ask("sum(load)", "50%");
  await shows("#chosen-query", /^sum\(load\)$/);
  await page.click("nav >> text=Sensors");
  await shows("#sensors-title", "1,500 sensors");
  const box = await page.locator("#intervals").boundingBox();
  await page.click("#intervals", { position: { x: (box?.width ?? 0) - 20, y: 50 } });
  await shows("#sensors-title", "1,201 to 1,500 of 1,500");
  await page.click("#zoom-left");
  await shows("#sensors-title", "901 to 1,200 of 1,500");
});

test("a card names the station that blocks it, and a repair list is old once that is another", async () => {
  let station = "north";
  await doctor("v1/query", () => ({ status: "refusal", reason: "unreachable", unreachable: 1, blocked_stations: [{ station, sensors: ["a"], silent_ms: 5000 }] }));
  await shows(`${CHOSEN} .meaning`, /^Blocked at north/);
  await page.click("#list-repairs");
  await shows("#repairs-note", /in trouble at [^✕]*$/);
  station = "south";
  await shows("#repairs-note", "is out of date");
});

test("groups with no name or two labels can be told apart, and another question starts on its first page", async () => {
  const groups = ["", ...Array.from({ length: 44 }, (_, i) => `0,${i}`)].map((value) => ({ value, status: "answer", verdict: "yes", low: 1, high: 2, sensors: 1 }));
  await doctor("v1/query", () => ({ groups }));
  await shows(`${CHOSEN} .meaning`, "Yes for (none); 0,0; 0,1;");
  await page.click("#groups >> text=Next");
  await ask("sum(load) > 1", "");
  await shows("#groups .pager", "1 to 20 of 45");
});

test("a link's faults are named", async () => {
  const questions = ["0&deadline_ms=1", "1&deadline_ms=1e99", "2&deadline_ms=1000", ...Array.from({ length: 11 }, (_, i) => `${i + 2}`)];
  await page.goto(`${home}/#live?${questions.map((rest) => `query=sum(load)>${rest}`).join("&")}`);
  await shows("#left-out", "last 1 question ");
  assert.equal(await page.locator(".meaning", { hasText: "from 20 to 60,000" }).count(), 2);
  await ask("sum(load) > 99", "");
  await shows("#mistake", "Stop one first");
  await page.getByLabel("Stop sum(load)>2", { exact: true }).click();
  await page.locator("#mistake").waitFor({ state: "hidden" });
  assert.equal(await page.locator(".card").count(), 11);
});

test("a long question leaves its result on a wall's card", async () => {
  await page.setViewportSize({ width: 1280, height: 800 });
  const long = `sum(load{feeder=~"${Array.from({ length: 80 }, (_, i) => i).join("|")}"}) by (feeder)`;
  await page.goto(`${home}/#wall?${Array.from({ length: 12 }, (_, i) => `query=${encodeURIComponent(`${long} > ${i}`)}`).join("&")}`);
  await page.locator('.card[data-state="yes"]').nth(11).waitFor();
  const hidden = await page.locator(".card").evaluateAll((cards) =>
    cards.filter((card) => (card.querySelector(".bound")?.getBoundingClientRect().bottom ?? Infinity) > card.getBoundingClientRect().bottom).length);
  assert.equal(hidden, 0);
});

test("nothing old stays behind the dialog for a token", async () => {
  await page.click("nav >> text=Cluster");
  await shows("#servers", "leader");
  await page.route("**/v1/**", (route) => route.fulfill({ status: 401, json: { error: "no", code: "unauthorized" } }));
  await page.locator("#sign-in[open]").waitFor();
  await shows("#totals", "Streaming would cost–");
  assert.equal(await page.locator("#servers td").count(), 0);
});

test("the catalog goes with the token, and comes back with the next", async () => {
  const entries = page.locator("#catalog section, #suggestions option, #examples button");
  await entries.first().waitFor({ state: "attached" });
  await page.route("**/v1/**", (route) => route.request().headers().authorization === "Bearer right"
    ? route.continue()
    : route.fulfill({ status: 401, json: { error: "no", code: "unauthorized" } }));
  await entries.first().waitFor({ state: "detached" });
  await page.fill("#token", "right");
  await page.click("text=Continue");
  await page.click("nav >> text=Browse");
  await shows("#catalog h2", "temperature");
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
