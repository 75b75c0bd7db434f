# Short cuts that prove more than the slow twin

The planner's reader is compared with a twin that asks the store about each sensor and keeps nothing. In four seeds of the last searches the reader proved more, and those were judged only by their symptoms. A reader that proves too much would be a wrong answer, so we looked again. **It is none.**

**Why it happens.** A remembered part keeps the span of instants in which its sample was surely current, by the bounds on its station's clock at that time. A later frame can widen the bounds for the same instant: the relation is anchored anew, or the newest round trip is a slow one. The twin then allows for two samples.

**Why that is sound.** The part is recalled only while no frame has touched its members, and any stop of a clock that is found revises the whole station. So the recalled result is what the twin would give if those later frames were still on their way.
A network may always delay them, and the promises hold then. Promises 3 and 4 concern only reports of the members, of which there were none.

**The check.** `TestShortCutThatProvesMoreThanTheTwinRestsOnTheTrueSample` judges every short cut that is tighter than the twin's read. It must hold all that is known of the sample that was truly current, by the scripted field's own clocks. In 3,300 new fields, four short cuts proved more, and each rested on the true sample.

Its first form blamed one of them. It had taken a station's present clock for that of an instant before a stop, and had looked for the true sample's evidence at a neighbouring instant, which was in doubt too.
