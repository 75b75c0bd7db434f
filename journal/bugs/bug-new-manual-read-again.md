# Statements that a second reader of the manual broke

**Found by** a reader who had not written the manual, on real processes.

| statement | what happened | mended in |
| --- | --- | --- |
| A server's number over 255 is `bad_server`. | It got 409. | the product: a row of `TestMistakesNameTheirCause` |
| New credentials need no restart. | A process does not host a station that was added. | the command's message |
| A follower with a full disk is soon `catching up`. | It goes on from memory until the leader changes. | the manual |
| `restore --dry-run` shows the differences. | It first asks for `--if-version`. | the manual |
| Other numbers settle `1.234`. | Only a decimal point does, and no decimal comma. | the manual |
| `watch` has every flag of `query`. | It lacks two. | the manual |
| Every error is JSON. | Go answers an unknown `Expect` itself. | the manual |

The package now has the console's picture. Its pages' links to the source tree still lead nowhere.
