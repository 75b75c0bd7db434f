/* The protocol's types as bytes. Only bracket_sensor.c includes this. */
#ifndef BRACKET_CODING_H
#define BRACKET_CODING_H

#include <float.h>
#include <math.h>
#include <string.h>

#include "bracket_sensor.h"

#if DBL_MANT_DIG != 53 || FLT_EVAL_METHOD == 2 || defined(__FAST_MATH__)
#error "bands need exact 64-bit IEEE arithmetic"
#endif

#define MAX_TIME (INT64_C(1) << 40)
#define MAX_UNITS (INT64_C(1) << 50)
#define MAX_COUNT ((INT64_C(1) << 54) - 1)

enum { MAX_PLACES = 15, AS_DOUBLES = 255 };

static const double tens[MAX_PLACES + 1] = {1, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8, 1e9, 1e10, 1e11, 1e12, 1e13, 1e14, 1e15};

static int64_t least(int64_t a, int64_t b) { return a < b ? a : b; }
static int64_t most(int64_t a, int64_t b) { return a > b ? a : b; }

/* The volatile forbids a fused multiply-add, whatever the compiler's flags. */
static double product(double a, double b) {
    volatile double rounded = a * b;
    return rounded;
}

/* A reader gives zeros once it has failed. */
typedef struct {
    const uint8_t *next;
    size_t left;
    bool failed;
} reader;

static bool require(reader *r, bool ok) {
    if (!ok) {
        r->left = 0;
        r->failed = true;
    }
    return !r->failed;
}

static uint8_t read_byte(reader *r, uint8_t highest) {
    if (!require(r, r->left > 0 && *r->next <= highest)) return 0;
    r->left--;
    return *r->next++;
}

static uint32_t read_word(reader *r) {
    uint32_t word = 0;
    for (int shift = 0; shift < 32; shift += 8) word |= (uint32_t)read_byte(r, UINT8_MAX) << shift;
    return word;
}

static int64_t read_count(reader *r, int64_t highest) {
    int64_t n = 0;
    uint8_t byte = 0x80;
    for (int shift = 0; byte & 0x80 && require(r, shift < 56); shift += 7) {
        byte = read_byte(r, UINT8_MAX);
        n |= (int64_t)(byte & 0x7f) << shift;
    }
    return require(r, n <= highest) ? n : 0;
}

static int64_t read_integer(reader *r, int64_t highest_count) {
    int64_t n = read_count(r, highest_count);
    return n % 2 ? -(n / 2) - 1 : n / 2;
}

static int64_t read_time(reader *r) { return read_integer(r, 2 * MAX_TIME); }

static float read_single(reader *r) {
    uint32_t bits = read_word(r);
    float v;
    memcpy(&v, &bits, sizeof v);
    return v;
}

static void read_numbers(reader *r, double *values, int n) {
    uint8_t places = read_byte(r, UINT8_MAX);
    int64_t total = 0;
    if (!require(r, places == AS_DOUBLES || places <= MAX_PLACES)) places = 0;
    for (int i = 0; i < n; i++) {
        if (places == AS_DOUBLES) {
            uint64_t bits = read_word(r);
            bits |= (uint64_t)read_word(r) << 32;
            memcpy(&values[i], &bits, sizeof bits);
        } else {
            total += read_integer(r, MAX_COUNT);
            require(r, -MAX_UNITS <= total && total <= MAX_UNITS);
            values[i] = (double)total / tens[places];
        }
    }
}

/* A writer goes on counting when its BRACKET_MAX_BYTES are full. */
typedef struct {
    uint8_t *bytes;
    size_t size;
} writer;

static void write_bits(writer *w, uint64_t bits, int bytes) {
    for (; bytes > 0; bytes--, bits >>= 8, w->size++) {
        if (w->size < BRACKET_MAX_BYTES) w->bytes[w->size] = (uint8_t)bits;
    }
}

static void write_unsigned(writer *w, uint64_t n) {
    for (; n >= 0x80; n >>= 7) write_bits(w, n | 0x80, 1);
    write_bits(w, n, 1);
}

static void write_count(writer *w, int64_t n) { write_unsigned(w, (uint64_t)least(most(n, 0), MAX_TIME)); }
static void write_integer(writer *w, int64_t n) { write_unsigned(w, (uint64_t)(n < 0 ? -2 * n - 1 : 2 * n)); }

static void write_double(writer *w, double v) {
    uint64_t bits = UINT64_C(0x7ff8) << 48;
    if (!isnan(v)) memcpy(&bits, &v, sizeof bits);
    write_bits(w, bits, 8);
}

static size_t place_of(int64_t sample) { return (size_t)((uint64_t)sample % BRACKET_HISTORY); }

/* Writes the samples from first up to end, with the fewest decimal places that keep them exact. */
static void write_numbers(writer *w, const double history[BRACKET_HISTORY], int64_t first, int64_t end) {
    size_t start = w->size;
    for (unsigned places = 0; places <= MAX_PLACES; places++, w->size = start) {
        int64_t k = first, last = 0;
        for (write_bits(w, places, 1); k < end; k++) {
            double v = history[place_of(k)], units = rint(product(v, tens[places]));
            if (!(fabs(units) < (double)MAX_UNITS && units / tens[places] == v)) break;
            write_integer(w, (int64_t)units - last);
            last = (int64_t)units;
        }
        if (k == end) return;
    }
    write_bits(w, AS_DOUBLES, 1);
    for (int64_t k = first; k < end; k++) write_double(w, history[place_of(k)]);
}

#endif
