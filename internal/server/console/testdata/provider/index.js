// Runs a real OpenID Connect provider with TLS. Its own test pages take any password. Settings come as JSON in the first argument.
import { readFileSync } from "node:fs";
import { createServer } from "node:https";
import process from "node:process";
import Provider from "oidc-provider";

/** @type {{ port: number, cert: string, key: string, secret?: string, redirects: string[], people: Record<string, string[]> }} */
const { port, cert, key, secret, redirects, people } = JSON.parse(process.argv[2]);

const provider = new Provider(`https://127.0.0.1:${port}`, {
  clients: [{
    client_id: "bracket",
    client_secret: secret,
    token_endpoint_auth_method: secret ? "client_secret_post" : "none",
    grant_types: ["authorization_code", "urn:ietf:params:oauth:grant-type:device_code"],
    redirect_uris: redirects,
  }],
  claims: { profile: ["preferred_username"], groups: ["groups"] },
  features: { deviceFlow: { enabled: true } },
  findAccount: (/** @type {unknown} */ _, /** @type {string} */ id) =>
    ({ accountId: id, claims: () => ({ sub: id, preferred_username: `${id}@grid.example`, groups: people[id] }) }),
});
createServer({ cert: readFileSync(cert), key: readFileSync(key) }, provider.callback()).listen(port, "127.0.0.1", () => process.stdout.write("listening\n"));
