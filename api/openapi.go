package api

import _ "embed"

// OpenAPI describes the whole HTTP interface. Servers give it at GET /openapi.json.
//
//go:embed openapi.json
var OpenAPI []byte
