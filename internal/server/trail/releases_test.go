package trail

import (
	"testing"

	"halden.example/bracket/internal/testkit/linktest"
)

func TestMessagesPassBetweenReleases(t *testing.T) { linktest.Check(t, new(Trail), new(Record)) }
