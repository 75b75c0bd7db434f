// An edge node made of Eclipse Tahu's client. Each line of its input is a statement to run.
const client = require("sparkplug-client").newClient({
  serverUrl: `tcp://127.0.0.1:${process.argv[2]}`, username: "edge", password: "", groupId: "yard", edgeNode: "edge", clientId: "edge",
});
let load = 10.1;
const payload = (...metrics) => ({ timestamp: Date.now(), metrics });
const data = (fields, options) => client.publishDeviceData("meter", payload({ alias: 7, type: "Float", value: load, ...fields }), options);
const deviceBirth = () => client.publishDeviceBirth("meter", payload({ name: "Load/Total kW", alias: 7, type: "Float", value: load }));

function birth() {
  const values = { Int8: -8, Int16: -16, Int32: -32, Int64: -64, UInt8: 200, UInt16: 60000, UInt32: 4e9, UInt64: 5e9, Float: 0.1, Double: 0.3, Boolean: true, String: "7" };
  client.publishNodeBirth(payload(...Object.entries(values).map(([type, value]) => ({ name: type, type, value }))));
  deviceBirth();
}

client.on("birth", birth);
client.on("error", () => process.exit(1));
client.on("ncmd", ({ metrics }) => metrics.some((m) => m.name === "Node Control/Rebirth" && m.value === true) && birth());
require("readline").createInterface({ input: process.stdin }).on("line", (line) => eval(line)).on("close", () => process.exit());
