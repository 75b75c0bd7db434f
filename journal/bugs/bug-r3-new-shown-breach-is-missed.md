# A breach that a reply has shown is missed later

**Found by** the round's last searches, too late to trace. No fix was tried, and there may be more than one cause. The judges may also be wrong.

| search | seed | how it showed |
| --- | --- | --- |
| False limits | 44010294 | A second try gives 0 to 60 for a sensor whose 71 was shown 4 s earlier. daa9e84c fails it too. |
| False limits | 44013516 | The same, for a 71.5 that was shown 11 s earlier. |
| False limits | 44013180 | A second try gives 0 to 83.125 for a sensor whose 83.25 had just been shown. |
| False limits | 44013954 | The same, for a 151.875. This seed is not in the test. |
| Jumps | 44011373 | A jump is shown, and then all five servers and the field are killed. A second jump later goes unnoticed. daa9e84c fails it too. |

**Tests.** `TestKnownBugReplyDeniesAReadingThatWasShown` and `TestKnownBugBlackoutForgetsAJumpThatWasShown` expect these failures.
