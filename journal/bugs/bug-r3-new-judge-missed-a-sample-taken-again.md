# The judge missed a sample that a device took again

**Found by** the last search of new seeds: 44002013 of `TestPromisesHoldOverTheSensorLink`.

**How it showed.** An answer with `sampled_after` was called wrong, because a sensor "had taken no new sample".

**Cause.** The test. A field machine was paused from 7.22 s to 10 s, and its process was restarted. The query was sent at 8.99 s.
The machine's clock woke in the same period, so sensor-1's device took sample 15 again in its new session, at 10.20 s. The answer at 10.43 s used that measurement.
But the simulation noted only the first time that each sample was taken, which was 7.19 s.
To prove which one was used, we added 0.001 to the second measurement alone. The answer moved by 0.0007, as the sensor's weight is 0.7.

**Fix.** The simulation notes every measurement. The judge still demands one between the query's sending and the instant at which the reply holds. The product is unchanged, and no seed is exempt.

**Tests.** `TestSampleIsNewOnlyIfItWasTakenAgainWithinTheWindow` and `TestSampleThatIsTakenAgainIsNewOverTheSensorLink`.

**Wrong guesses.** We suspected the change by which an idle station shows a stop of its clock at once, but the seed fails alike without it.
The message names sensor-2, which was only the objection at the window's first instant.
