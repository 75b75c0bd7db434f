package source

import "halden.example/bracket/internal/model/wire"

func (Topic) needs(wire.Spec) []Need { return nil }

func (Metric) needs(wire.Spec) []Need { return nil }

func (Key) needs(wire.Spec) []Need { return nil }

func (Linked) needs(wire.Spec) []Need { return nil }
