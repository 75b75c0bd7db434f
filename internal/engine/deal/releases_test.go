package deal

import (
	"testing"

	"halden.example/bracket/internal/testkit/linktest"
)

func TestMessagesPassBetweenReleases(t *testing.T) { linktest.Check(t, new(Message)) }

func TestPackedMessagesPassBetweenReleases(t *testing.T) {
	linktest.Check(t, new(packedRequest))
	linktest.Check(t, new(packedReply))
}
