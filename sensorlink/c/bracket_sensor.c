/* This follows the Go package sensorlink step by step, and a test demands the same bytes from both. The reasons are in that package's comments. */
#include "bracket_sensor.h"

#include "bracket_coding.h"

#define NEVER (INT64_MAX / 4)
#define LAST_REPORT (UINT32_C(1) << 30)

enum { VERSION = 1, LEAST_PATIENCE = 500, HEARD_PATIENCE = 10000, DRIFT_PARTS = 990, ROUNDING = 2, TIMING_MEMORY = 10000 };
enum { HELLO = 1, SETUP, RESET, NEWS, ORDERS };
enum { SIGNAL = 0x10, REPORT = 0x20, PROBE = 0x30, BAND = 0x40, ASK = 0x50 };
enum { REPLY = 1, URGENT = 2, JUMP = 4 };
enum { ENDS = 1, SLOPE = 2, RAMP = 4, BEAT = 8, GRAIN = 16, PATTERN = 32 };

static int64_t slow(int64_t now) { return now - now / DRIFT_PARTS; }
static int64_t sample_at(int64_t clock, int64_t period) { return clock < 0 ? (clock + 1) / period - 1 : clock / period; }

/* Bands */

static double add_grains(const bracket_band *b, double v, double grains) {
    return (rint(product(v, tens[b->places])) + product(grains, b->units)) / tens[b->places];
}

static bool band_contains(const bracket_band *b, int64_t k, double v) {
    if (b->pattern) return v == (b->pattern >> least(k - b->start, 31) & 1 ? b->hi : b->lo);
    double age = (double)(k - b->start), low = b->lo, high = b->hi;
    double missing = b->ramp / (b->ramp + product(16, fmax(age, 1))), shift = product(b->slope, age);
    double ease = b->every > 1 && (k - b->at) % b->every != 0 ? b->ease : 0;
    if (b->units == 0) {
        double inset = product((b->hi - b->lo) / 2, missing) - ease;
        low = b->lo + shift + inset;
        high = b->hi + shift - inset;
    } else if (missing != 0 || shift != 0 || ease != 0) {
        double size = b->units / tens[b->places], below = b->below / 8.0, above = b->above / 8.0;
        double inset = product(((b->hi - b->lo) / size + below + above) / 2, missing) - ease / size;
        low = add_grains(b, b->lo, ceil(shift / size + inset - below));
        high = add_grains(b, b->hi, floor(shift / size - inset + above));
    }
    return low <= v && v <= fmax(low, high);
}

/* Returns false for an empty band. */
static bool read_band(reader *r, bracket_band *b) {
    double ends[2];
    *b = (bracket_band){.start = read_time(r)};
    uint8_t form = read_byte(r, 2 * PATTERN - 1);
    if (form == 0) return false;
    b->push_until = b->start + read_count(r, MAX_TIME);
    read_numbers(r, ends, 2);
    b->lo = ends[0];
    b->hi = ends[1];
    if (form & SLOPE) b->slope = read_single(r);
    if (form & RAMP) b->ramp = read_byte(r, UINT8_MAX);
    if (form & BEAT) {
        b->every = read_byte(r, UINT8_MAX);
        b->at = read_byte(r, UINT8_MAX);
        b->ease = read_single(r);
    }
    if (form & GRAIN) {
        b->units = (uint16_t)read_count(r, UINT16_MAX);
        b->places = read_byte(r, MAX_PLACES);
        b->below = read_byte(r, UINT8_MAX);
        b->above = read_byte(r, UINT8_MAX);
    }
    if (form & PATTERN) b->pattern = read_word(r);
    require(r, form & ENDS && -FLT_MAX <= b->lo && b->lo <= b->hi && b->hi <= FLT_MAX);
    return require(r, isfinite(b->slope) && isfinite(b->ease) && b->ease >= 0);
}

/* Memories */

/* Takes the first that is not in use and has that name, or any name if that is NULL. */
static bracket_memory *claim_memory(bracket_device *d, const char *name) {
    for (size_t i = 0; i < d->config.room; i++) {
        bracket_memory *m = &d->config.points[i].slot;
        if (m->used || (name && strcmp(m->name, name) != 0)) continue;
        m->used = true;
        return m;
    }
    return NULL;
}

static void describe(bracket_memory *m, const bracket_point *p) {
    if (m->period == 0 || strcmp(m->name, p->name) != 0) *m = (bracket_memory){.lowest = INFINITY, .highest = -INFINITY, .used = true};
    if (m->period != p->period || m->step != p->step || m->deadband != p->deadband) {
        m->lo = -INFINITY;
        m->hi = INFINITY;
        m->jump = 0;
    }
    memcpy(m->name, p->name, sizeof m->name);
    m->period = p->period;
    m->step = p->step;
    m->deadband = p->deadband;
}

static void recall(bracket_device *d, int64_t shift) {
    bracket_point *points = d->config.points;
    for (size_t i = 0; i < d->config.room; i++) {
        points[i].slot.good_at += shift;
        points[i].slot.jump_late -= shift;
        points[i].slot.used = false;
    }
    for (size_t i = 0; i < d->count; i++) points[i].memory = claim_memory(d, points[i].name);
    for (size_t i = 0; i < d->count; i++) {
        if (!points[i].memory) points[i].memory = claim_memory(d, "");
        if (!points[i].memory) points[i].memory = claim_memory(d, NULL);
        describe(points[i].memory, &points[i]);
    }
}

static bool jumps(bracket_memory *m, double v, int64_t estimate, int64_t late, int64_t age) {
    int64_t samples = most(1, sample_at(estimate, m->period) - sample_at(m->good_at, m->period));
    double steps = (double)(samples * 2 * m->period) / (double)(2 * m->period + age);
    double move = product(m->step, steps), from = m->lo - move, to = m->hi + move;
    double slack = product(m->step, (double)age / (double)(2 * m->period + age));
    double lo = v - m->deadband, hi = v + m->deadband, over = fmax(lo - to, from - hi) - slack;
    m->lo = over > 0 ? lo : fmax(lo, from);
    m->hi = over > 0 ? hi : fmin(hi, to);
    m->good_at = estimate;
    if (over <= 0) return false;
    if (m->jump == 0 || late < m->jump_late) m->jump_late = late;
    m->jump = fmax(m->jump, over);
    return true;
}

/* Points */

static bool in_limits(const bracket_point *p, double v) { return p->min <= v && v <= p->max; }
static bool report_due(const bracket_point *p) { return p->count > 0 && (p->pushes || p->probe_through < p->next); }

static void end_band(bracket_point *p, int64_t k) {
    if (p->holds && k <= p->band.push_until) p->urgent = p->pushes = true;
    p->holds = false;
}

static void compare(bracket_point *p, int64_t k) {
    double v = p->values[place_of(k)];
    if (p->holds && k >= p->band.start && !(in_limits(p, v) && band_contains(&p->band, k, v))) end_band(p, k);
}

static void stretch_to(bracket_point *p, double v) {
    if (isnan(v)) return;
    p->low = v < p->min ? v : p->min;
    p->high = v > p->max ? v : p->max;
}

static double stand_in(bracket_point *p, double read) {
    bracket_memory *m = p->memory;
    if (p->other_owed && !p->urgent && p->reports > 0) {
        p->above = !p->above;
        p->other_owed = false;
    }
    if (fabs(read) <= FLT_MAX && (read < fmin(p->min, m->lowest) || read > fmax(p->max, m->highest))) {
        m->lowest = fmin(m->lowest, read);
        m->highest = fmax(m->highest, read);
        m->unsampled = true;
        p->other_owed = p->other_owed || p->above != (read > p->max);
    }
    bool below = m->lowest < p->min, above = m->highest > p->max;
    if (!below || !above) {
        p->above = above;
        p->other_owed = false;
    }
    return p->above ? m->highest : below ? m->lowest : NAN;
}

static void take_sample(bracket_point *p, int64_t k, int64_t estimate, double v) {
    bracket_memory *m = p->memory;
    if (k != p->next) {
        p->count = 0;
        end_band(p, p->next);
    }
    bool bad = isnan(v), jumped = in_limits(p, v) && jumps(m, v, estimate, p->late, p->heartbeat);
    bool news = jumped || (m->jump > 0 && !p->urgent) || bad != p->bad;
    if (v < p->low || v > p->high || (in_limits(p, v) && (p->low < p->min || p->high > p->max))) {
        stretch_to(p, v);
        news = true;
    }
    p->values[place_of(k)] = v;
    p->next = k + 1;
    p->count = least(p->count + 1, BRACKET_HISTORY);
    p->bad = bad;
    if (news) {
        p->holds = false;
        p->urgent = p->pushes = true;
    }
    compare(p, k);
}

static bool sample_if_due(const bracket_device *d, bracket_point *p, int64_t estimate) {
    int64_t k = sample_at(estimate, p->period), late = estimate - k * p->period, age = 0;
    if (k < p->next) return false;
    double v = d->config.read(d->config.context, p->name, &age);
    if (age > p->heartbeat || !(fabs(v) <= FLT_MAX)) {
        v = stand_in(p, v);
        age = 0;
    } else {
        p->memory->lowest = p->memory->highest = v;
        p->memory->unsampled = p->other_owed = false;
        p->above = v > p->max;
    }
    if (estimate - p->rotated >= TIMING_MEMORY) {
        p->recent[1] = p->recent[0];
        p->recent[0] = (bracket_worst){-NEVER, 0};
        p->rotated = estimate;
    }
    p->late = late - d->offset;
    p->recent[0].early = most(p->recent[0].early, most(age, 0) - late);
    if (p->count > 0) p->recent[0].late = most(p->recent[0].late, estimate - p->next * p->period - d->offset);
    take_sample(p, k, estimate, v);
    return true;
}

static void take_band(bracket_point *p, uint32_t number, const bracket_band *band, bool holds) {
    if (number / 2 != p->reports || number <= p->band_number || p->pushes) return;
    p->band = *band;
    p->band_number = number;
    p->holds = holds;
    p->urgent = false;
    p->memory->jump = 0;
    p->told = band->start - 1;
    if (band->start < p->next - p->count) end_band(p, band->start);
    for (int64_t k = band->start; k < p->next && p->holds; k++) compare(p, k);
}

static void write_timing(writer *w, size_t item, const bracket_point *p, int64_t offset, bool unsampled) {
    write_bits(w, item, 1);
    write_count(w, p->late + offset);
    write_count(w, most(p->recent[0].late, p->recent[1].late) + offset);
    write_count(w, unsampled ? p->heartbeat + 1 : most(p->recent[0].early, p->recent[1].early));
}

/* Returns false, and changes nothing, if the report does not fit. */
static bool write_report(writer *w, size_t index, bracket_point *p, int64_t offset) {
    size_t start = w->size;
    bool reply = p->probe_through < p->next;
    int64_t from = least(p->next - 1, least(reply ? p->probe_from : NEVER, p->urgent ? p->told + 1 : NEVER));
    from = most(from, p->next - p->count);
    write_timing(w, REPORT | index, p, offset, p->memory->unsampled && !p->bad);
    write_count(w, p->reports + 1);
    write_count(w, (reply ? REPLY : 0) | (p->urgent ? URGENT : 0) | (p->memory->jump != 0 ? JUMP : 0));
    if (p->memory->jump != 0) {
        write_double(w, p->memory->jump);
        write_count(w, p->memory->jump_late + offset);
    }
    write_count(w, p->next - from);
    write_numbers(w, p->values, from, p->next);
    if (w->size > BRACKET_MAX_BYTES) {
        w->size = start;
        return false;
    }
    stretch_to(p, p->values[place_of(p->next - 1)]);
    p->band_number = 2 * p->reports + 1;
    p->reports++;
    p->pushes = p->holds = false;
    if (reply) p->probe_from = p->probe_through = NEVER;
    return true;
}

/* What the station sends. Each datagram is read twice, first with no device, so that a bad one changes nothing. */

static void read_point(reader *r, bracket_point *p, int64_t clock) {
    char name[BRACKET_MAX_POINT_NAME + 1] = {0};
    double numbers[3];
    uint8_t length = read_byte(r, BRACKET_MAX_POINT_NAME);
    for (int i = 0; i < length; i++) name[i] = (char)read_byte(r, UINT8_MAX);
    int64_t period = read_count(r, MAX_TIME), heartbeat = read_count(r, MAX_TIME), skip = read_byte(r, 1);
    read_numbers(r, numbers, 3);
    double deadband = read_single(r);
    if (!require(r, length > 0 && period > 0 && numbers[2] >= 0 && deadband >= 0 && deadband <= FLT_MAX) || !p) return;
    bracket_memory slot = p->slot;
    memset(p, 0, sizeof *p);
    p->slot = slot;
    memcpy(p->name, name, sizeof name);
    p->period = period;
    p->heartbeat = heartbeat;
    p->min = p->low = numbers[0];
    p->max = p->high = numbers[1];
    p->step = numbers[2];
    p->deadband = deadband;
    p->next = sample_at(clock, period) + skip;
    p->rotated = clock;
    p->other_owed = true;
    p->recent[0].late = p->recent[1].late = p->told = -NEVER;
    p->probe_from = p->probe_through = NEVER;
}

static bool read_points(reader r, bracket_device *d, int64_t clock) {
    for (size_t i = 0; r.left > 0 && require(&r, i < BRACKET_MAX_POINTS); i++) {
        read_point(&r, d && i < d->config.room ? &d->config.points[d->count++] : NULL, clock);
    }
    return !r.failed;
}

static bool read_orders(reader r, bracket_device *d, int64_t clock) {
    while (r.left > 0) {
        size_t item = read_byte(&r, UINT8_MAX), index = item % BRACKET_MAX_POINTS;
        bracket_point *p = d && index < d->count ? &d->config.points[index] : NULL;
        if (item - index == PROBE) {
            int64_t through = read_time(&r), back = read_byte(&r, BRACKET_HISTORY - 1);
            if (!p) continue;
            p->probe_from = least(p->probe_from, through - back);
            p->probe_through = least(p->probe_through, through);
        } else if (item - index == BAND) {
            bracket_band band;
            uint32_t number = (uint32_t)read_count(&r, UINT32_MAX);
            bool holds = read_band(&r, &band);
            if (p) take_band(p, number, &band, holds);
        } else {
            int64_t every = read_count(&r, MAX_TIME), lasts = read_count(&r, MAX_TIME);
            if (!require(&r, item - index == ASK) || !d) continue;
            d->signal_at = clock;
            d->every = every;
            d->until = clock + lasts;
        }
    }
    return !r.failed;
}

/* Sessions */

bool bracket_init(bracket_device *d, const bracket_config *config) {
    size_t length = strlen(config->name);
    *d = (bracket_device){.config = *config, .retry_at = -NEVER, .patience = LEAST_PATIENCE};
    for (size_t i = 0; i < config->room; i++) config->points[i].slot = (bracket_memory){0};
    return length > 0 && length <= BRACKET_MAX_DEVICE_NAME && config->keep_alive_ms >= 1000 && config->keep_alive_ms <= 86400000;
}

static void end_session(bracket_device *d) {
    d->linked = false;
    d->count = d->tries = 0;
    d->retry_at = -NEVER;
    d->patience = LEAST_PATIENCE;
    d->config.nonce++;
}

static void heard(bracket_device *d, int64_t now) {
    d->heard_at = now;
    d->unanswered = false;
    d->tries = 0;
    for (size_t i = 0; i < d->count; i++) {
        if (!d->config.points[i].urgent) continue;
        d->patience = least(d->patience, HEARD_PATIENCE);
        if (d->retry_at != NEVER) d->retry_at = least(d->retry_at, now + HEARD_PATIENCE);
        return;
    }
    if (d->retry_at != NEVER) d->patience = least(most(LEAST_PATIENCE, 2 * (now - d->asked_at)), d->config.keep_alive_ms);
    d->retry_at = NEVER;
}

static void await_answer(bracket_device *d, int64_t now) {
    d->asked_at = now;
    if (d->retry_at != NEVER && now < d->retry_at) return;
    d->retry_at = now + d->patience;
    d->patience = least(2 * d->patience, d->config.keep_alive_ms);
    d->tries++;
}

uint32_t bracket_unanswered(const bracket_device *d) { return d->tries; }

void bracket_reconnected(bracket_device *d) {
    d->unanswered = true;
    d->retry_at = -NEVER;
    d->patience = LEAST_PATIENCE;
    d->tries = 0;
}

void bracket_receive(bracket_device *d, int64_t now, const uint8_t *datagram, size_t size) {
    reader r = {datagram, size, size > BRACKET_MAX_BYTES};
    uint8_t kind = read_byte(&r, ORDERS);
    uint32_t session = read_word(&r);
    int64_t clock = kind == RESET ? 0 : read_time(&r), offset = clock - slow(now) - ROUNDING;
    uint32_t nonce = kind == SETUP ? read_word(&r) : 0;
    bool free_signals = kind == SETUP && read_byte(&r, 1);
    if (r.failed || !(kind == SETUP ? read_points(r, NULL, clock) : kind == ORDERS ? read_orders(r, NULL, clock) : kind == RESET && r.left == 0)) return;

    if (!d->linked) {
        d->tries = 0;
        if (kind != SETUP || nonce != d->config.nonce) return;
        d->linked = true;
        d->session = session;
        d->free_signals = free_signals;
        d->signal_at = -NEVER;
        d->every = 0;
        read_points(r, d, clock);
        recall(d, offset - d->offset);
        d->offset = offset;
        heard(d, now);
    } else if (session != d->session) {
        bracket_reconnected(d);
    } else if (kind == RESET) {
        end_session(d);
    } else if (kind == ORDERS) {
        d->offset = most(d->offset, offset);
        read_orders(r, d, clock);
        heard(d, now);
    }
}

/* What the device sends */

static size_t write_hello(writer *w, const bracket_config *config) {
    write_bits(w, HELLO, 1);
    write_bits(w, VERSION, 1);
    write_bits(w, config->nonce, 4);
    write_count(w, config->keep_alive_ms);
    write_bits(w, strlen(config->name), 1);
    for (const char *c = config->name; *c; c++) write_bits(w, (uint8_t)*c, 1);
    return w->size;
}

static bool signals_due(bracket_device *d, int64_t estimate) {
    if (estimate < d->signal_at) return false;
    int64_t next = d->every > 0 ? (sample_at(estimate, d->every) + 1) * d->every : NEVER;
    d->signal_at = next < d->until ? next : NEVER;
    return true;
}

size_t bracket_next(bracket_device *d, int64_t now, uint8_t datagram[BRACKET_MAX_BYTES]) {
    writer w = {datagram, 0};
    bool retries = now >= d->retry_at, urgent = false, spent = false;
    if (!d->linked) {
        if (!retries) return 0;
        await_answer(d, now);
        return write_hello(&w, &d->config);
    }
    int64_t estimate = slow(now) + d->offset;
    bool wants_answer = d->unanswered ? retries : now >= d->heard_at + d->config.keep_alive_ms, asked = signals_due(d, estimate);
    write_bits(&w, NEWS, 1);
    write_bits(&w, d->session, 4);
    write_integer(&w, estimate);
    write_bits(&w, wants_answer, 1);
    size_t empty = w.size;
    for (size_t i = 0; i < d->count; i++) {
        bracket_point *p = &d->config.points[i];
        bool sampled = sample_if_due(d, p, estimate), current = p->count > 0 && p->next - 1 == sample_at(estimate, p->period);
        p->pushes = p->pushes || (p->urgent && retries);
        if ((asked || (sampled && d->free_signals)) && current && !report_due(p)) {
            write_timing(&w, SIGNAL | i, p, d->offset, false);
            write_count(&w, 2 * (int64_t)p->band_number + p->holds);
        }
    }
    for (size_t i = 0; i < d->count; i++) {
        bracket_point *p = &d->config.points[i];
        if (!report_due(p)) continue;
        if (!write_report(&w, i, p, d->offset)) break;
        urgent = urgent || p->urgent;
        spent = spent || p->reports >= LAST_REPORT;
    }
    if (!wants_answer && !asked && w.size == empty) return 0;
    d->unanswered = d->unanswered || wants_answer;
    if (wants_answer || urgent) await_answer(d, now);
    if (spent) end_session(d);
    return w.size;
}

int64_t bracket_wake(const bracket_device *d, int64_t now) {
    int64_t wait = d->retry_at - now;
    if (d->linked) {
        int64_t due = d->signal_at;
        for (size_t i = 0; i < d->count; i++) due = least(due, d->config.points[i].next * d->config.points[i].period);
        int64_t left = due - slow(now) - d->offset;
        wait = least(wait, left + (now % DRIFT_PARTS + left - 1) / (DRIFT_PARTS - 1));
        if (!d->unanswered) wait = least(wait, d->heard_at + d->config.keep_alive_ms - now);
    }
    return least(most(wait, 0), d->config.keep_alive_ms);
}
