package source

import "halden.example/bracket/internal/model/wire"

func (Register) needs(wire.Spec) []Need { return nil }

func (Node) needs(wire.Spec) []Need { return nil }

func (Object) needs(wire.Spec) []Need { return nil }
