# `--each` said no of a reply that said yes

The check of old leads found it. With one far station, a brief overload made the reply say yes while every alarm said no.

The alarms came from a second query, an exact count, which waited for the far station and so spoke of a later instant. Now the decision is asked with its list, and a sensor that it is certain of passes whatever the count says. Such a sensor has no value in that round. The list is dropped before the reply is posted.

It costs the making of that list. The test is `TestASensorThatMakesTheDecisionSayYesHasItsAlarm`.
