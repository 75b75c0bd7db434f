package layers

import (
	"go/ast"
	"go/token"
	"go/types"
	"path/filepath"
	"slices"
	"testing"

	"golang.org/x/tools/go/packages"

	"halden.example/bracket/internal/testkit/testtool"
)

const evidence = module + "internal/engine/evidence"

// cached is the fields of a sensor that the store repeats elsewhere.
var cached = []string{"Latest", "LatestSample", "latestSeq", "latestRead", "Step", "Promise", "Lag", "SilentSince", "Bad", "OutOfRange", "JumpWithheld", "OutOfService"}

func TestStoreIsClosed(t *testing.T) {
	engine := testtool.MustGet(packages.Load(&packages.Config{Mode: packages.LoadSyntax, Dir: root}, "./internal/engine/..."))
	own := slices.IndexFunc(engine, func(p *packages.Package) bool { return p.PkgPath == evidence })
	if packages.PrintErrors(engine) > 0 || own < 0 {
		t.Fatal("the engine's packages did not load")
	}
	for field := range engine[own].Types.Scope().Lookup("Store").Type().Underlying().(*types.Struct).Fields() {
		if _, isArray := field.Type().Underlying().(*types.Slice); isArray && field.Exported() {
			t.Errorf("the store exports the array %s: give it an accessor", field.Name())
		}
	}
	for _, p := range engine {
		eachWritten(p, func(target ast.Expr) {
			at := p.Fset.Position(target.Pos())
			switch owner, field := storePart(p.TypesInfo, target); {
			case owner != "" && p.PkgPath != evidence:
				t.Errorf("%s changes a %s of the store: only the store may", at, owner)
			case owner == "Sensor" && slices.Contains(cached, field):
				t.Errorf("%s changes a sensor's %s outside Store.write, which leaves a cache stale", at, field)
			}
		})
	}
}

// eachWritten visits what is assigned to, and in the store also what is passed by its address, except to be prefetched.
func eachWritten(p *packages.Package, visit func(ast.Expr)) {
	for _, file := range p.Syntax {
		pointersCount := p.PkgPath == evidence && filepath.Base(p.Fset.File(file.Pos()).Name()) != "prefetch.go"
		for node := range ast.Preorder(file) {
			switch n := node.(type) {
			case *ast.AssignStmt:
				for _, target := range n.Lhs {
					visit(target)
				}
			case *ast.IncDecStmt:
				visit(n.X)
			case *ast.CallExpr:
				for _, argument := range n.Args {
					if address, ok := argument.(*ast.UnaryExpr); ok && address.Op == token.AND && pointersCount {
						visit(address.X)
					}
				}
			}
		}
	}
}

// storePart names the sensor, station or the like that an expression lies in, and which field of it that is.
func storePart(info *types.Info, e ast.Expr) (owner, field string) {
	var within ast.Expr
	switch e := ast.Unparen(e).(type) {
	case *ast.SelectorExpr:
		within, field = e.X, e.Sel.Name
	case *ast.StarExpr:
		within = e.X
	case *ast.IndexExpr:
		return storePart(info, e.X)
	default:
		return "", ""
	}
	t := info.TypeOf(within)
	pointer, isPointer := t.(*types.Pointer)
	if isPointer {
		t = pointer.Elem()
	}
	for _, part := range []string{"Sensor", "SampleGroup", "Station", "Probe", "Brief"} {
		if types.TypeString(t, nil) == evidence+"."+part {
			return part, field
		}
	}
	if isPointer {
		return "", ""
	}
	return storePart(info, within)
}
