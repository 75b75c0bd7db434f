package packaging

import (
	"os"
	"testing"

	"halden.example/bracket/internal/testkit/testtool"
)

// bin is where every guide installs the program, so that it is linked only once.
var bin string

func TestMain(m *testing.M) {
	bin = testtool.MustGet(os.MkdirTemp("", "bracket-bin"))
	defer func() { _ = os.RemoveAll(bin) }()
	m.Run()
}
