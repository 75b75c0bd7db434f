// The parts of the HTTP API that the console uses. api/openapi.json describes the whole.

interface Question {
  query: string;
  accuracy: string;
  deadline_ms: number;
  /** Left out for a fresh answer. */
  max_age_ms?: number;
  /** Only the page knows it. */
  title: string;
}

/** A question's text from some time on. */
interface Wording {
  at: number;
  query: string;
}

interface Caller {
  name: string;
  role: string;
  scope?: string;
  budget?: number;
}

interface Changed {
  unconfirmed?: number[];
  /** Those that were acknowledged. */
  alarms?: Part[];
}

interface FoundSensor {
  id: string;
  station: string;
  quantity: string;
  out_of_service?: string;
  may_change: boolean;
}

interface SensorList {
  inventory_version: number;
  matched: number;
  sensors: FoundSensor[];
}

interface Reply {
  status: "answer" | "refusal";
  reason?: string;
  verdict?: string;
  low: number;
  high: number;
  unit: string;
  sensors: number;
  unreachable: number;
  instant_ms?: number;
  instant_age_ms?: number;
  sample_age_ms?: number;
  probed: number;
  cost: number;
  inventory_version?: number;
  blockers?: string[];
  blocked_stations?: { station: string; sensors: string[]; silent_ms: number; waits_for?: string }[];
  out_of_range?: string[];
  skipped?: string[];
  reachable?: Reachable;
  groups?: Group[];
  certain?: string[];
  possible?: string[];
  listed?: Listed[];
  explain?: Explanation[];
}

interface Reachable {
  sensors: number;
  low: number;
  high: number;
  verdict?: string;
  listed?: Listed[];
}

interface Listed {
  id: string;
  low: number;
  high: number;
  group?: string;
  labels?: Record<string, string>;
}

interface Group {
  value: string;
  unreachable?: number;
  reachable?: Reachable;
  listed?: Listed[];
  status: string;
  verdict?: string;
  low: number;
  high: number;
  sensors: number;
}

/** A reply as it is drawn, from and until times in milliseconds. */
interface Step {
  at: number;
  until: number;
  low: number;
  high: number;
  reason?: string;
  /** Whether it left out sensors that were out of service. */
  partial?: boolean;
}

interface Explanation {
  sensor: string;
  station: string;
  low: number;
  high: number;
  probed: boolean;
  why: string;
}

/** A reply that explains a card's question. */
interface Explained {
  reply: Reply;
  sensors: Explanation[];
  /** Whether it or the card is a refusal, and whether the card may have slow sensors that it did not name. */
  refused: boolean;
  cut: boolean;
  ageMs: () => number;
  timeoutMs: number;
}

interface Partition {
  partition: number;
  sensors: number;
  stations: number;
  servers: number[];
  ready: number[];
}

interface Move {
  /** Zero while it is under way. */
  at_ms: number;
  partition: number;
  from: number[];
  to: number[];
  rebuilt: boolean;
}

interface Healing {
  enabled: boolean;
  hold?: { until_ms: number; by: string; reason: string };
  absent: { server: number; partitions: number; returns_in_ms: number }[];
  moving: Move[];
  moves: Move[];
}

interface Field {
  stations: number;
  stations_synced: number;
  partitions?: Partition[];
  unreachable: number;
  unreachable_sensors?: { sensor: string; station: string; silent_ms: number }[];
  out_of_range: number;
  out_of_range_sensors?: string[];
  probes: number;
  pushes: number;
  vouches: number;
  sensor_cost: number;
  station_cost: number;
  streaming_cost_per_s: number;
  bytes: number;
  bytes_per_s: number;
  stream_bytes_per_s: number;
}

interface Status {
  server: number;
  ready: boolean;
  cluster?: string;
  policy: string;
  sandbox: boolean;
  inventory_version: number;
  sensors: number;
  out_of_service: number;
  servers?: { server: number; address: string; role: string; reachable: boolean; lag: number; disk_fault?: string; centre?: string; http?: string }[];
  field?: Field;
  healing?: Healing;
}

interface Catalog {
  quantities?: { name: string; unit: string; sensors: number; min: number; max: number; labels?: Label[] }[];
}

interface Label {
  name: string;
  distinct: number;
  values: string[];
}

interface Cost {
  name: string;
  replies: number;
  probe_cost: number;
  shared_cost: number;
}

interface Gaps {
  missing_servers: number[];
  kept_from_ms?: number;
  stopped_at_ms?: number;
  damaged?: boolean;
  undercounted?: boolean;
}

interface Costs extends Gaps {
  from_ms?: number;
  until_ms?: number;
  all: Cost;
  questions: Cost[];
  clients: Cost[];
}

interface Blocker {
  name: string;
  refusals: number;
  alone?: number;
}

interface Refusals extends Gaps {
  refusals: number;
  stations: Blocker[];
  sensors: Blocker[];
}

interface Part {
  group?: string;
  sensor?: string;
  others?: number;
  state: string;
  yes_ms?: number;
  raised_at_ms?: number;
  cleared?: boolean;
  low?: number;
  high?: number;
  hold?: number;
  acknowledged?: { by: string; at_ms: number };
}

interface Standing {
  name: string;
  edition: string;
  query: string;
  accuracy?: number | string | null;
  age_ms?: number;
  every_ms: number;
  deadline_ms: number;
  for_ms?: number;
  skip_out_of_service?: boolean;
  owner?: string;
  clear_margin?: number;
  severity?: string;
  labels?: Record<string, string>;
  each?: boolean;
  parts: Part[];
  reply?: Reply;
  problem?: string;
}

interface Replies extends Gaps {
  replies: (Reply & { at_ms: number; query: string; question?: string; every_ms?: number; deadline_ms?: number })[];
}
