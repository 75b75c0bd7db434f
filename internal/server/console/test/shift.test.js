// Works a shift at a site of its own.
import assert from "node:assert/strict";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { createServer } from "node:https";
import { after, before, test } from "node:test";
import { chromium } from "playwright-core";
import { address, bracket, folder, keyDigest, MARKUP, port, running, SERVERS, startSite, stopSite } from "./site.js";

/** @type {string[]} */
const problems = [];
/** @type {import("playwright-core").Browser | undefined} */
let browser;
/** @type {import("playwright-core").Page} */
let page;
let token = "";

before(async () => {
  token = await startSite();
  browser = await chromium.launch({ executablePath: process.env.CHROMIUM, args: [`--ignore-certificate-errors-spki-list=${SERVERS.map((n) => keyDigest(`${folder}/site/server-${n}/identity.pem`))}`] });
  page = await browser.newPage();
  page.on("pageerror", (error) => problems.push(error.message));
  page.on("console", (message) => /Content Security Policy/i.test(message.text()) && problems.push(message.text()));
  await page.goto(`https://${address(1)}`);
  await page.fill("#token", token);
  await page.click("text=Continue");
});
after(async () => {
  await browser?.close();
  await stopSite();
  assert.deepEqual(problems, []);
});

/**
 * @param {string} selector
 * @param {string | RegExp} text
 */
function shows(selector, text) {
  return page.locator(selector, { hasText: text }).waitFor();
}

/**
 * @param {string} view
 * @param {string} query
 */
function open(view, query, accuracy = "") {
  return page.goto(`https://${address(1)}/#${view}?${new URLSearchParams({ query, accuracy })}`);
}

test("a count, a ranking and a min name their sensors", async () => {
  await open("live", 'count(load{id!="dead"} > 200)', "0");
  await shows("#listed table", /large.*surelyyard<img src=x>800middle.*surelyyardwest200$/);
  assert.equal(await page.locator("main img").count(), 0);
  await page.fill("#listed-filter", "WEST");
  assert.deepEqual(await page.locator("#listed td:first-child").allInnerTexts(), ["middle"]);
  await open("live", 'topk(2, load{id!="dead"} / rating)', "0");
  await shows(".meaning", "2 sensors, highest first.");
  await shows(".card", /small\s*1.5\s*middle1.25/);
  await shows("#listed table", /small1.5surely.*middle1.25surely/);
  await open("live", 'bottomk(1, load{id!="dead"}) by (feeder)', "0");
  await shows("#listed table", /small150.*middle250/);
  await open("wall", 'min(load{id!="dead"})', "0");
  await shows(".meaning", "It is at small.");
  await open("live", 'quantile(0.5, load{id!="dead"})', "0");
  await shows(".bound", /^250 kW$/);
  assert.ok(await page.isHidden("#listed"));
});

test("Browse offers questions about a sensor's own numbers", async () => {
  await open("browse", "sum(load) > 1");
  await page.getByRole("button", { name: 'count(load{rating!=""} > rating)' }).click();
  await page.keyboard.press("Enter");
  await shows(".bound", /^2 to 3 sensors$/);
  await open("browse", "sum(load) > 1");
  await page.click("text=rating: 3 values");
  await page.getByRole("button", { name: "800" }).click();
  await page.keyboard.press("Enter");
  await shows(".card", /rating="800".*ANSWER/s);
});

test("a refused group shows what its reachable sensors say, and groups are sorted and searched", async () => {
  await open("live", "min(load) by (feeder) < 100");
  await shows(".meaning", /^Blocked at yard/);
  await shows("#groups tr.alarm", /west✕ REFUSED.*no for those alone/);
  await page.selectOption("#group-order", "lowest");
  await shows("#groups table", /west.*<img/);
  await page.fill("#group-filter", "img");
  await shows("#groups table", /blockers<img(?!.*west)/);
});

test("alarms say since when they hold, and their history outlasts a reload", async () => {
  await open("alarms", "sum(load) > 1");
  await shows("#alarms-note", "There are none");
  await bracket("question", "add", "load", "max(load) by (feeder) > 300", "--every=1s");
  await bracket("question", "add", "patient", "sum(load) > 300", "--every=1s", "--for=1h");
  await shows("#holding", /1 holding: load \[<img src=x>\] \(critical\) since \d.*Cannot tell: load \[west\].*1 pending/);
  await shows("#alarms table", /HOLDS.*\(([3-9]|\d\d)[.\d]* s\).*CANNOT TELL.*no for those alone.*PENDING/);
  const [search] = await Promise.all([page.waitForResponse(/v1\/replies/), page.locator("#alarms").getByRole("link", { name: "load [west]" }).click()]);
  assert.doesNotMatch(await search.text(), /patient/, "a query that contains the name takes up room");
  await shows("#history-note", /: 0 answers, and [1-9]\d* refusal/);
  await page.locator("#alarms").getByRole("link", { name: MARKUP }).click();
  await page.reload();
  await shows("#history-note", /: [1-9]\d* answers? within/);
  assert.equal(await page.locator("main img").count(), 0);
  await page.route(/v1\/questions(\?|$)/, (route) => route.abort());
  await shows("#holding", "The alarms are not known");
  assert.equal(await page.locator("#alarms td").count(), 0);
  await page.unrouteAll();
});

test("another server tells a page that it is ready only if they are of one cluster", async () => {
  const read = (/** @type {string} */ cluster) =>
    page.evaluate((url) => fetch(url).then((response) => response.text(), () => "hidden"), `https://${address(2)}/readyz?cluster=${cluster}`);
  const { cluster } = JSON.parse(await bracket("status", "--json"));
  assert.deepEqual([await read(cluster), await read("another"), await read("")], ["ready\n", "hidden", "hidden"]);
});

/**
 * Another program on a server's host has the first server's port and a trusted certificate, and claims to be of the cluster.
 * @param {number} server
 */
async function startImpostor(server) {
  const identity = readFileSync(`${folder}/site/server-${server}/identity.pem`);
  const impostor = createServer({ key: identity, cert: identity }, (request, response) => {
    problems.push(`a program that is no member was asked for ${request.url}`);
    response.writeHead(200, { "Access-Control-Allow-Origin": "*" }).end("ready\n");
  });
  await once(impostor.listen(port, `127.0.0.${server}`).unref(), "listening");
}

test("a wall leaves a frozen server and then a dead one, with its token, and is offered only members that are ready", async () => {
  await Promise.all([2, 3].map(startImpostor));
  await open("wall", "max(load) > 300");
  await shows(".outcome", "YES");
  const { hash } = new URL(page.url());
  page.on("framenavigated", (frame) => frame.url().includes(token) && problems.push("the token was in an address"));
  running[0].kill("SIGSTOP");
  await page.waitForURL((url) => url.host !== address(1));
  assert.deepEqual(problems, []);
  await page.waitForURL((url) => url.hash === hash);
  await shows(".outcome", "YES");
  await shows("#holding", "1 holding");
  assert.equal(await page.evaluate(() => window.name), "");

  running[0].kill("SIGCONT");
  await shows("#connection", "3 of 3");
  const killOwn = () => running[SERVERS.findIndex((n) => address(n) === new URL(page.url()).host)].kill("SIGKILL");
  const { host } = new URL(page.url());
  killOwn();
  await page.waitForURL((url) => url.host !== host && url.hash === hash);
  await shows(".outcome", "YES");

  const last = page.url();
  killOwn();
  for (let probes = 0; probes < 10; probes++) await page.waitForRequest(/readyz/);
  assert.deepEqual([page.url(), await page.isHidden("#elsewhere")], [last, true]);
  await shows(".bound", "No current value");
});
