// Changes a site through the console, with a token of each role.
import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { chromium } from "playwright-core";
import { address, bracket, folder, keyDigest, MARKUP, readings, running, SERVERS, startSite, stopSite } from "./site.js";

/** @typedef {import("playwright-core").Page} Page */

/** @type {string[]} */
const problems = [];
/** @type {import("playwright-core").Browser} */
let browser;
/** @type {Record<"reader" | "ann" | "bo" | "thrifty" | "head", Page>} */
let as;

/** @param {string} token */
async function signIn(token) {
  const page = await browser.newPage();
  page.on("pageerror", (error) => problems.push(error.message));
  page.on("console", (message) => /Content Security Policy/i.test(message.text()) && problems.push(message.text()));
  await page.goto(`https://${address(1)}/#alarms`);
  await page.fill("#token", token);
  await page.click("text=Continue");
  return page;
}

before(async () => {
  const reader = await startSite();
  const digests = SERVERS.map((n) => keyDigest(`${folder}/site/server-${n}/identity.pem`));
  browser = await chromium.launch({ executablePath: process.env.CHROMIUM, args: [`--ignore-certificate-errors-spki-list=${digests}`] });
  const holder = async (/** @type {string[]} */ ...words) => signIn(await bracket("token", "add", ...words));
  as = {
    reader: await signIn(reader),
    ann: await holder("ann", "--role=operator", '--scope={feeder="west"}'),
    bo: await holder("bo", "--role=operator"),
    thrifty: await holder("thrifty", "--role=operator", "--budget=5"),
    head: await holder("head", "--role=admin"),
  };
});
after(async () => {
  await browser?.close();
  await stopSite();
  assert.deepEqual(problems, []);
});

/**
 * @param {Page} page
 * @param {string} selector
 * @param {string | RegExp} text
 */
function shows(page, selector, text) {
  return page.locator(selector, { hasText: text }).waitFor().catch(async () => assert.fail(`${selector} lacks ${text}: ${await page.locator(selector).allTextContents()}`));
}

/**
 * @param {Page} page
 * @param {Record<string, string>} fields of the dialog that is open
 */
async function submit(page, fields = {}) {
  for (const [name, value] of Object.entries(fields)) await page.fill(`dialog[open] [name="${name}"]`, value);
  await page.click("dialog[open] .primary");
}

/**
 * @param {Page} page
 * @param {string} selector
 */
function offers(page, selector) {
  return page.locator(`${selector} button:visible`).allInnerTexts();
}

/** @returns {Promise<Standing[]>} */
async function stored() {
  return JSON.parse(await bracket("question", "list", "--json")).questions ?? [];
}

test("an operator adds an alarm, and is told plainly what is refused", async () => {
  const { ann } = as;
  await ann.click("#add-alarm");
  await submit(ann, { name: "overload", query: 'sum(laod{id!="dead"}) > 700' });
  await shows(ann, "#alarm-form .notice", /Refused: unknown quantity "laod"/);
  await submit(ann, { query: 'sum(load{id!="dead"}) > 700', every: "0.2" });
  await shows(ann, "#alarm-form .notice", /Refused: an operator's question needs .*"Ask every" of at least 1 s/);
  await submit(ann, { every: "120" });
  await shows(ann, "#alarm-form .notice", '"Ask every" must be from 0.1 s to 60 s, not 120 s');
  await submit(ann, { query: "sum(load)" });
  await shows(ann, "#alarm-form .notice", "the question needs a limit");
  await ann.route("**/v1/questions/*", (route) => route.abort(), { times: 1 });
  await submit(ann, { query: 'sum(load{id!="dead"}) > 700' });
  await shows(ann, "#alarm-form .notice", /may or may not have been made.* server did not reply/);
  assert.deepEqual(await stored(), []);
  await submit(ann, { every: "1", for: "1.5" });
  await shows(ann, "#changed", /^Added overload/);
  await shows(ann, "#alarms table", /overload● HOLDS/);
  assert.deepEqual((await stored()).map(({ name, owner, for_ms }) => [name, owner, for_ms]), [["overload", "ann", 1500]]);

  await as.head.click("#add-alarm");
  await submit(as.head, { name: "overload", query: "sum(load) > 1" });
  await shows(as.head, "#alarm-form .notice", "already a standing question");
  await as.head.click("dialog[open] .cancel");
});

test("each role is offered only what it may do to an alarm", async () => {
  const all = ["Add an alarm", "Acknowledge", "Edit", "Remove"];
  for (const [page, wanted] of new Map([[as.reader, []], [as.thrifty, ["Acknowledge"]], [as.bo, all.slice(0, 2)], [as.ann, all], [as.head, all]])) {
    await shows(page, "#alarms table", "overload● HOLDS");
    assert.deepEqual(await offers(page, "#alarms"), wanted);
  }
});

test("an alarm that goes blind names its blocker and why, and keeps the time when it was raised", async () => {
  const { reader } = as;
  const raised = /since ([^.]+)\./.exec(await reader.innerText("#holding"))?.[1];
  readings.large = 1200;
  await shows(reader, "#alarms tr", /overload✕ CANNOT TELL.*large reads outside its limits$/);
  readings.large = 400;
  await shows(reader, "#alarms table", "HOLDS");
  running[3].kill("SIGSTOP");
  await shows(reader, "#alarms table", /overload✕ CANNOT TELL, still raised.*Silent for .* at yard/);
  await shows(reader, "#holding", `Cannot tell: overload (raised since ${raised}. Silent for`);
  running[3].kill("SIGCONT");
  await shows(reader, "#alarms table", `overload● HOLDS${raised}`);
});

test("an operator's edit keeps the owner and the chart's past, undoes nobody else's, and a cleared alarm says that it held", async () => {
  const { ann, head } = as;
  await ann.getByLabel("Edit overload").click();
  await head.getByLabel("Edit overload").click();
  await submit(ann, { query: 'sum(load{id!="dead"}) > 900' });
  await shows(head, "#alarms table", /overload◌ CLEAREDLast at \d.*> 900/);
  await submit(head, { for: "60" });
  await shows(head, "#alarm-form .notice", "someone has changed overload");
  await head.click("dialog[open] .cancel");
  assert.deepEqual((await stored()).map(({ owner, for_ms }) => [owner, for_ms]), [["ann", 1500]]);
  await head.getByRole("link", { name: "overload", exact: true }).click();
  await shows(head, "#history-note", /and [1-9]\d* refusals?\. An upright line marks each change: until .* it asked sum.* > 700/);
});

test("an operator takes out only the meters in its scope, and everyone sees which are out and why", async () => {
  const { ann, bo, reader } = as;
  for (const page of [ann, bo]) await page.click("nav >> text=Meters");
  await shows(ann, "#out-note", "Every sensor is in service");
  await ann.fill("#meter-search", "YARD");
  await shows(ann, "#find-meter tr", /large.*Outside your scope/);
  assert.deepEqual(await offers(ann, "#find-meter"), ["Take out", "Take out"]);
  await ann.getByLabel("Take out middle").click();
  await submit(ann, { reason: MARKUP });
  await shows(ann, "#changed", /^Took middle out of service at \d/);
  await bo.fill("#meter-search", "large");
  await bo.getByLabel("Take out large").click();
  await submit(bo, { reason: "=1+1" });

  await bracket("question", "add", "west", 'sum(load{id="middle"}) > 300');
  await shows(reader, "#alarms table", `Out of service: middle (${MARKUP})`);
  await reader.click("nav >> text=Cluster");
  await shows(reader, "#out-count", "2 out of service");
  await shows(reader, "#out-of-service table", /largeyardload=1\+1middleyardload<img src=x>$/);
  await reader.click("#out-count");
  await shows(reader, 'nav [aria-current="true"]', "Meters");
  assert.deepEqual([await offers(reader, "main"), await reader.isVisible("#meter-search"), await reader.locator("main img").count()], [[], false, 0]);
  await shows(ann, "#out-of-service tr", /large.*Outside your scope/);
});

test("a meter is put back, unless it has meanwhile left the scope", async () => {
  const { ann, bo } = as;
  await ann.locator("#out-of-service").getByLabel("Put back middle").click();
  await bracket("inventory", "set", '{id="middle"}', `feeder=${MARKUP}`);
  await submit(ann);
  await shows(ann, "#confirm .notice", /Refused: ann may change only the sensors in \{feeder="west"\}/);
  await ann.click("dialog[open] .cancel");
  for (const id of ["middle", "large"]) {
    await bo.locator("#out-of-service").getByLabel(`Put back ${id}`).click();
    await submit(bo);
    await shows(bo, "#changed", `Put ${id} back in service`);
  }
  await shows(ann, "#out-note", "Every sensor is in service");
});

test("a meter that someone else has taken out keeps their reason, and stays out", async () => {
  const { ann, bo } = as;
  await bo.fill("#meter-search", "dead");
  for (const page of [ann, bo]) await page.getByLabel("Take out dead").click();
  await submit(ann, { reason: "repair" });
  await shows(ann, "#changed", "Took dead out of service");
  await submit(bo, { reason: "stolen" });
  await shows(bo, "#take-out .notice", /Refused: .* out of service because "repair"/);
  await bo.click("dialog[open] .cancel");

  await bo.locator("#out-of-service").getByLabel("Put back dead").click();
  await bracket("sensor", "in", "dead");
  await bracket("sensor", "out", "dead", "--reason=repair");
  await submit(bo);
  await shows(bo, "#confirm .notice", /Refused: .* out of service because "repair"/);
  await bo.click("dialog[open] .cancel");
  await bracket("sensor", "in", "dead");
});

test("an alarm that was edited meanwhile is neither removed nor acknowledged", async () => {
  const { ann, head } = as;
  const ask = (/** @type {number} */ limit) => bracket("question", "add", "edited", `max(load{id="large"}) > ${limit}`);
  await ann.click("nav >> text=Alarms");
  await ask(100);
  await head.getByLabel("Remove edited").click();
  await ann.getByLabel("Acknowledge edited").click();
  await ask(200);
  for (const page of [head, ann]) {
    await submit(page);
    await shows(page, "dialog[open] .notice", /Refused: someone has changed edited .* > 200/);
    await page.click("dialog[open] .cancel");
  }
  await bracket("question", "remove", "edited");
});

test("an operator loses an alarm that an administrator edits", async () => {
  const { ann, head } = as;
  await ann.click("#add-alarm");
  await submit(ann, { name: "taken", query: "max(load) > 900" });
  await head.getByLabel("Edit taken").click();
  await submit(head, { query: "max(load) > 800" });
  await shows(head, "#changed", "Saved taken");
  assert.deepEqual((await stored()).filter(({ name }) => name === "taken").map(({ owner }) => owner), [undefined]);
  await bracket("question", "remove", "taken");
});

test("an alarm is removed once that is confirmed", async () => {
  const { ann } = as;
  await ann.click("nav >> text=Alarms");
  await ann.getByLabel("Remove overload").click();
  await ann.click("dialog[open] .cancel");
  assert.equal((await stored()).length, 2);
  await ann.getByLabel("Remove overload").click();
  await submit(ann);
  await shows(ann, "#changed", "Removed overload");
  assert.deepEqual((await stored()).map(({ name }) => name), ["west"]);
});

test("an alarm for each sensor is set with its margin, severity and labels, and names its sensors", async () => {
  const { ann } = as;
  await bracket("question", "remove", "west");
  await ann.click("#add-alarm");
  await ann.check('[name="each"]');
  await ann.selectOption('[name="severity"]', "warning");
  await submit(ann, { name: "hot", query: "count(load > 200) > 0", margin: "20", labels: "desk" });
  await shows(ann, "#alarm-form .notice", 'the label "desk" needs a name and a value');
  await submit(ann, { labels: `desk = a=b, c\n\nnote=${MARKUP}` });
  await shows(ann, "#alarms table", /hot \[large\]● HOLDS.*warning.*desk=a=b, c · note=<img src=x>.* kW.*hot \[middle\]● HOLDS.*hot \[dead\]✕ CANNOT TELL.*hot \[1 other sensor\]○ NO/);
  await shows(ann, "#holding", /2 holding: hot \[\w+\] \(warning\) since/);
  assert.equal(await ann.locator("main img").count(), 0);
  const [{ each, clear_margin, severity, labels }] = await stored();
  assert.deepEqual([each, clear_margin, severity, labels], [true, 20, "warning", { desk: "a=b, c", note: MARKUP }]);
  await ann.getByRole("link", { name: "hot [large]", exact: true }).click();
  await shows(ann, "#history-note", /answers? within(?!.*(upright|also asked))/);
});

test("an operator acknowledges only the holds that were on show, and a new hold needs it again", async () => {
  const { ann, bo, reader } = as;
  await bo.click("nav >> text=Alarms");
  await bo.getByLabel("Acknowledge hot [large]").click();
  await submit(bo);
  await shows(bo, "#changed", "Acknowledged 1 alarm of hot");
  await shows(ann, "#alarms table", /hot \[middle\].*hot \[large\]● HOLDS.*Acknowledged by bo at \d/);
  await shows(reader, '#alarm-line[data-state="holds"]', /✓ hot \[large\].*✓ 1 acknowledged/);

  await bo.getByLabel("Acknowledge hot [middle]").click();
  readings.middle = readings.large = 100;
  await shows(ann, "#holding", /^(?!.*holding)/);
  [readings.middle, readings.large] = [250, 400];
  await shows(ann, "#holding", /2 holding(?!.*acknowledged)/);
  await submit(bo);
  await shows(bo, "#acknowledge .notice", /Refused: hot is not on with the hold that you saw/);
  await bo.click("dialog[open] .cancel");

  await ann.getByLabel("Acknowledge hot [large]").click();
  await ann.getByLabel("Also the 1 other alarm of hot").check();
  await submit(ann);
  await shows(reader, '#alarm-line[data-state="unknown"]', "✓ 2 acknowledged");
});

test("an edit keeps what it does not touch, even of an alarm that was acknowledged", async () => {
  const { ann } = as;
  for (const margin of ["25", "30"]) { // The second comes before the table's next poll.
    await ann.getByLabel("Edit hot [large]").click();
    await submit(ann, { margin });
    await shows(ann, "#changed", "Saved hot");
  }
  const [{ each, clear_margin, severity, labels }] = await stored();
  assert.deepEqual([each, clear_margin, severity, labels], [true, 30, "warning", { desk: "a=b, c", note: MARKUP }]);
});

test("the link to another server carries the token", async () => {
  const { bo } = as;
  await bo.click("nav >> text=Meters");
  running[0].kill("SIGKILL");
  await bo.getByRole("link", { name: "server 2" }).click();
  await bo.waitForURL((url) => url.host === address(2) && url.hash === "#meters");
  await shows(bo, "#out-note", "Every sensor is in service");
});
