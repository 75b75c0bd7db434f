# A new user in production

## The question

The nine jobs of production each had tests. Nobody had done them all from the manual alone, on one site with TLS, from a signed package. We did that at 18e0d2d6, before reading any of their source.

The site had three servers and one field process on loopback, all on three shared cores. It had the practice meter, and 100,000 fed sensors in 4,167 stations. Their values were steady, apart from the few that we moved.

## What worked

| job | what was done |
| --- | --- |
| Release | Made and signed in 14 s with a warm cache. OpenSSL and cosign verified it. The deb was installed with apt, ran the main job and was purged, and the wheel went into a virtual environment. The RPM and the systemd unit were not run, nor the image in a container. |
| Audit trail | It named a token and a signed-in person, by sensor and by caller, after the leader was killed and all three were restarted. Denials were in the JSON log. |
| Alarms | `each` over 50,000 transformers named the two hot ones. One stayed on inside its margin, and one while its meter was bad. An acknowledgement outlasted the leader's kill, and a second was made while it was down. |
| Console | In Chromium, a signed-in operator acknowledged, added and edited alarms, and took a meter out and back. A wall left a paused server, and kept its token. |
| Sign-on and certificate | Both flows worked against `oidc-provider`, behind a root and an intermediate. Of 13 pairs of certificate files, four were taken, and nine refused with their cause. |
| Switching | An operator moved 200 sensors, and the feeder's alarm went on. Eleven wrong forms changed nothing. |
| Proxy | Each server was paused for 4 s in turn. Node got 975 answers of 975 with deadlines of 200 ms, the slowest in 61 ms. The manual's Java script ran. |
| Publishing | `mbpoll` and Mosquitto read it. With two servers paused, the point was NaN and `overdue` in both. |
| Deployments | The 14 scripted cases hold, two of them once their inventories had `assume`. SIGHUP and HEAD on a watch were tried by hand. The standby OPC UA server has only its Go test. |

A second pass followed the rewritten pages, on the practice site. Alertmanager routed each sensor's alert to its desk, from a Prometheus that trusted only the company's root. A provider that was down stopped no query, and a removed role signed its member out.
A renewed certificate was taken with no restart. The site was rebuilt from one survivor, with its capacities and its trail. The program in the unpacked image ran. On five servers, the console showed a killed one's three moves.

## The stumbles

None gave a wrong answer or lost a change. They are worst first.

| stumble | mend |
| --- | --- |
| `question show` listed 167 feeders as 0, 1, 10, 100, with the raised one in the middle. It did not say when that was raised, or why another was blind. | Raised alarms come first, with their time, and a refusal's blockers follow. |
| `--since 7d` and `--expires 30d` were refused, although the trail keeps 90 days. | Every flag and URL parameter takes days. |
| A patch made a feeder of a typing mistake with no sign, although `inventory set` refuses one. | The result of a patch or a file names each value that an edit is the first to use. Refusing them would break released scripts. |
| Nothing picked out who had changed or acknowledged one alarm. | `audit --question`. |
| A file of capacities was refused if it had a title, a `sep=` line, or its label in another column. | The header is found by the site's labels. |
| A sensor with no feeder was blamed on the query, with advice to write what was already written. | The message names the missing label. |
| `--each` with no limit was told to give an accuracy. A missing deadline was called 0. A selector with no braces, `4,500` in a command and 1,667 groups got no useful advice. | Each message names its cause. |
| `publish --check` printed 2.7209532e+06. | It prints plain numbers. |
| The site guide needed Go and the source, even after a package was installed. | It says where the package keeps the manual. |
| With the company's certificate, the manual's own `curl --cacert ca.pem` and Prometheus's `ca.pem` stop working. A loopback address with no `BRACKET_CA` means plain HTTP. | The pages say so where it matters. |
| The console showed neither healing's moves nor its hold. | The header and the Cluster view do. |

We left two. A sensor's alarm may show 96 to 180 for a reading of 99, since it is narrowed only as far as its verdict needs, and the page now says how to ask for more.
A column of remarks in a file of capacities is refused, because it cannot be told from a column of spoilt numbers.

## Files as people save them

| file | forms | read as the original | misread with no sign |
| --- | --- | --- | --- |
| Groups' numbers | 44 | 21, and 26 after the mend | 0 |
| Points to publish | 66 | 46 | 0 |
| A patch | 45 | 28 | 0. An extra column becomes a label, which the output names. |
| A token | 10 | 9 | 0 |

The other forms had a spoilt cell or a changed meaning, and nearly all were refused with their line.

## Times

Each is one run of the whole command, or from the click to the result, in ms. At a million, the field process was stopped for all but the first row.

| | 100,000 sensors | 1,000,000 |
| --- | --- | --- |
| `inventory apply`, adding 100,000 and then 900,000 | 1,406 | 15,541 |
| `group patch` of 167 and of 1,667 feeders | 39 | 54 |
| A switching of 200 sensors | 183 | 115 |
| `audit --sensor`, by the command; by curl | 49; 34 | 153 |
| `audit` by an operator with a scope | 343 | 1,353 |
| `audit --entry` of 100,000 changes | 2,695 | |
| `question add`, `show` and `ack` | 25 to 69 | |
| `backup` | | 11,496 |
| Console: sign in | | 1,100 |
| Console: acknowledge; add an alarm until it holds; edit it | 911; 1,397; 836 | |
| Console: find a meter; take it out | 319; 246 | 898; 423 |
| A wall leaves a paused server | 7,679 | |
| A query through the proxy, from Node, at the median | 5.3 | |

**`each` over 500,000 transformers did not work on these three cores,** where the manual asks for 40. The idle site took one core. The question's first rounds took all three, and it had not settled after 70 s, with deadlines of 1 s or of 15 s.
The servers lost their majority at times, and it said `cannot tell`. With 15 s it did raise the two right alarms. The site was still starved a minute after the question was first removed, and well again within four of the last. It has not been tried on enough cores.
Over 144,000 transformers, in three partitions of `bracket up`, the same cores named 580 within 4 s and then used half a core more than when idle. Acknowledging 617 took 87 ms.
