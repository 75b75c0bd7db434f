// repeat.mjs URL TIMES asks with a deadline of 200 ms, and prints how many queries had no true bounds by then.
const [url, times] = process.argv.slice(2);

/** @type {(n: number) => Promise<boolean>} */
async function isLost(n) {
  const began = performance.now();
  const response = await fetch(url, {
    method: "POST",
    headers: { Authorization: `Bearer ${process.env.BRACKET_TOKEN}` },
    // Each text has its own home among the servers.
    body: JSON.stringify({ query: `count(oil > ${n % 20})`, accuracy: 5, deadline_ms: 200 }),
  });
  const reply = await response.json();
  return typeof reply.low !== "number" || performance.now() - began > 200;
}

await isLost(0); // which loads the library
console.log("ready");
let lost = 0;
for (let n = 0; n < Number(times); n++) {
  lost += Number(await isLost(n));
  await new Promise((wake) => setTimeout(wake, 10));
}
console.log(lost);
