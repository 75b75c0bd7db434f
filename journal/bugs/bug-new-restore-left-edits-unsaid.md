# A restore did not say what it left alone

A first reader of "Undo a bad change" changed an alarm's limit from 400 to 4000, and restored a backup. The command exited with 0, said `0 edited`, and left the alarm at 4000 with 406.75 kW on the feeder.
The page's only hint was that a restore brings back the questions "that the site lacks".

| option | judgement |
| --- | --- |
| Turn edited questions back too. | The released manual promises only the missing ones. `--if-version` guards only the inventory, so a script that restores a lost question would silently undo a limit that someone had tightened. |
| Exit with an error if anything differs. | The restore has been made by then, and scripts would take it to have failed. |
| Add a flag that overwrites questions. | It would save one command, and could be added later. |
| Name everything that still differs, and say how to undo it. | Chosen. Tokens had the same silence, and so had anything added since the backup, so they are named too. |

The page had no commands that a test could run, which is how it came to promise too much. Its example and its loss of every disk now run in the test of the practice site.
The Go example had the same weakness: the test built a program of its own. It now builds the one on the page.

The same reader saw `0 probed` beside a read on demand. We first took that for a missing sentence, but it is a fault in the accounts: a sensor's first read is charged to nobody, while a later one is counted.
It is in the known issues, and its cause has not been traced.
