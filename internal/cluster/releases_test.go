package cluster

import (
	"testing"

	"halden.example/bracket/internal/cluster/lineage"
	"halden.example/bracket/internal/testkit/linktest"
)

func TestMessagesPassBetweenReleases(t *testing.T) {
	linktest.Check(t, new(lineage.Seek), new(welcome), new(invite), new(snapshotPart), new(receipt), new(diskFault), new(fieldNews))
}
