package registry

import (
	"go/ast"
	"go/constant"
	"go/parser"
	"go/token"
	"go/types"
	"path/filepath"
	"strings"
	"testing"

	"halden.example/bracket/internal/testkit/testtool"
)

// It reads the constants from the source, so that a new kind of entry cannot be left out.
func TestNoTwoKindsOfLogEntryShareAFirstByte(t *testing.T) {
	fset, files := token.NewFileSet(), []*ast.File{}
	for _, name := range testtool.MustGet(filepath.Glob("*.go")) {
		if !strings.HasSuffix(name, "_test.go") && name != "backup.go" { // Its formats are those of a file.
			files = append(files, testtool.MustGet(parser.ParseFile(fset, name, nil, 0)))
		}
	}
	pkg, _ := (&types.Config{Error: func(error) {}}).Check("registry", fset, files, nil) // The constants need no imports.
	kinds := map[int64]string{}
	for _, name := range pkg.Scope().Names() {
		if c, isConstant := pkg.Scope().Lookup(name).(*types.Const); isConstant && strings.HasSuffix(strings.ToLower(name), "format") {
			first, _ := constant.Int64Val(c.Val())
			if other, taken := kinds[first]; taken {
				t.Errorf("%s and %s are both %#x", other, name, first)
			}
			kinds[first] = name
		}
	}
	if kinds[alarmsFormat] == "" || kinds[format] == "" {
		t.Errorf("only these were found: %v", kinds)
	}
}
