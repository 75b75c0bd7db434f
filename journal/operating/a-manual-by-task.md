# A manual that an engineer can act on

## The problem

The operators' pages were exact, but each fix had added a sentence and none had added an example. Replacing a server was one row of a table, which left out its credentials.
No page said how to add a meter or trace a refusal. The site guide could not be followed without a Modbus meter or an RTU.

## What we chose

| question | options | choice |
| --- | --- | --- |
| What does a reader practise on? | `bracket up` needs no set-up, but has no credentials and no sources to check. A feed needs little, but is not what most sites have. | A pretend Modbus meter of about 40 lines of Python, so that `bracket check` and the station's log behave as on a real site. |
| What are the tutorial's meters? | With Modbus, the station reads every sample, so a probe would save nothing on the link in the picture. | `bracket sensor`, which keeps to its own band, and needs only a shell. |
| Where do the alarms go? | A page for each would be three lines long, since most lead to the same few tasks. | One page, with a section for each. A test fails if an alert lacks one. |
| Where does the RTU go? | In the site guide, a reader without one had to know which lines to leave out. | A task of its own. The guide's test runs both. |

We ran the commands first, and wrote the pages around their output. Tests run the tutorial, the site guide, and the pages for a meter, an RTU and a replaced server.
The steps for `apt` and `systemctl` were not run while writing.

## What running them showed

- A meter that has just died is refused as `too_slow`, which invites a longer deadline. The page's first advice is to ask again.
- A client that lacks `BRACKET_CA` gets `no_server`, with a hint about proxies. The site guide lists that message with its true cause.
- A row that is added to an export is refused until it ends in `end`.
- The old guide ended with a reader's token in the environment, so any change that a reader tried next would have been forbidden.
- `bracket question list` prints `cannot tell` for the state that the old page called only `unknown`.
- In our example for `bracket estimate`, the default deadband costs a ninth of what Bracket does, but is too wide for the question. We kept the example, and say how to compare fairly.
