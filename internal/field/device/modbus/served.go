package modbus

import (
	"time"

	"halden.example/bracket/internal/field/device/line"
)

// served is a unit, and what is known of it that depends on time.
type served struct {
	*unit
	pace pace
	// resumed says that a read of it has begun since it was taken up.
	resumed bool
	// heardAt is when its latest reply came, and lastTook is how long its latest data took.
	heardAt  time.Time
	lastTook time.Duration
	rhythm   rhythm
	// answeredAt is when a read of it last ended well, and repliedLateAt when a frame of its last came unawaited.
	answeredAt, repliedLateAt time.Time
	// excusedAt is when its silence was last put down to its line.
	excusedAt time.Time
	// missedAt is when it last left a request for a block unanswered.
	missedAt time.Time
	// pressedAt is when it last had to outvote two strays, and overrunAt when it was silent within a second of that. It may limit its rate.
	pressedAt, overrunAt time.Time
	// givenUp is the latest request that got no frame, until one comes.
	givenUp *frame
	// outwaitedAt is when a reply last came that even the full wait had not brought.
	outwaitedAt, givenUpSentAt time.Time
	// caughtUpAt is when it should have sent the replies that it is behind with. They stay owed all the same.
	caughtUpAt time.Time
	// rests is for the blocks that the unit ignores while it gives others.
	rests *line.Parts[block]
	// strangers is of the replies that no request explains. suspect says that one has come since the unit was last asked.
	strangers line.Refusal
	suspect   bool
	// mustSeal is for the present read.
	mustSeal bool
	// seals counts those that it has been sent. plainSeals says that it ignored one that was longer than its marker.
	seals      int
	plainSeals bool
	// unsealed has each block's count for mostUnsealed.
	unsealed map[block]int
}
