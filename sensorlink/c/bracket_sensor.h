/* A device's end of Bracket's sensor link, which docs/sensor-protocol.md defines.
 *
 * It is C99, uses no heap, does no input or output, and reads no clock. It needs 64-bit IEEE doubles, so do not build it with -ffast-math.
 *
 * Give each datagram from the station to bracket_receive. After that, and whenever the time that bracket_wake gives has passed,
 * send what bracket_next writes until that returns 0. Times are milliseconds since any fixed moment, and must never fall or wrap.
 * Go on calling bracket_next while there is no connection, since it also takes the samples.
 */
#ifndef BRACKET_SENSOR_H
#define BRACKET_SENSOR_H

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

enum { BRACKET_MAX_BYTES = 1180, BRACKET_MAX_POINTS = 16, BRACKET_MAX_DEVICE_NAME = 64, BRACKET_MAX_POINT_NAME = 32, BRACKET_HISTORY = 64 };

/* Only bracket_config has fields that are yours. The others are declared here so that you can allocate them. */

typedef struct {
    int64_t start, push_until;
    double lo, hi;
    float slope, ease;
    uint32_t pattern;
    uint16_t units;
    uint8_t ramp, every, at, places, below, above;
} bracket_band;

typedef struct {
    int64_t late, early;
} bracket_worst;

typedef struct {
    int64_t period, good_at, jump_late;
    double step, deadband, lowest, highest, lo, hi, jump;
    bool used, unsampled;
    char name[BRACKET_MAX_POINT_NAME + 1];
} bracket_memory;

typedef struct {
    /* Each point has room for one memory, which may be another point's. */
    bracket_memory slot, *memory;
    int64_t period, heartbeat;
    double min, max, step, deadband;
    double values[BRACKET_HISTORY];
    int64_t next, count;
    int64_t late, rotated;
    bracket_worst recent[2];
    bracket_band band;
    int64_t probe_from, probe_through, told;
    double low, high;
    uint32_t band_number, reports;
    bool holds, urgent, pushes, bad, above, other_owed;
    char name[BRACKET_MAX_POINT_NAME + 1];
} bracket_point;

typedef struct {
    /* DEVICE in the inventory's sensor://DEVICE/POINT. It is not copied. */
    const char *name;
    /* From 1,000 to 86,400,000. Use 120,000 unless the network forgets an idle path sooner. */
    int64_t keep_alive_ms;
    /* It must be random, and drawn again at every start. */
    uint32_t nonce;
    /* Returns a point's value, or NaN if there is none. If that was measured earlier, it sets *age_ms. It must not wait. */
    double (*read)(void *context, const char *point, int64_t *age_ms);
    void *context;
    /* Room for the device's points. Any more that the inventory lists stay silent. */
    bracket_point *points;
    size_t room;
} bracket_config;

typedef struct {
    bracket_config config;
    size_t count;
    int64_t offset, signal_at, every, until, heard_at, asked_at, retry_at, patience;
    uint32_t session, tries;
    bool linked, free_signals, unanswered;
} bracket_device;

/* Returns false if the name or the keep-alive is out of range. */
bool bracket_init(bracket_device *device, const bracket_config *config);

/* Takes a datagram from the station. It ignores one that it cannot read. */
void bracket_receive(bracket_device *device, int64_t now_ms, const uint8_t *datagram, size_t size);

/* Takes the samples that are due, and returns the size of a datagram to send, or 0. */
size_t bracket_next(bracket_device *device, int64_t now_ms, uint8_t datagram[BRACKET_MAX_BYTES]);

/* How long the device may sleep, once bracket_next has returned 0, unless a datagram comes. */
int64_t bracket_wake(const bracket_device *device, int64_t now_ms);

/* How many datagrams have wanted an answer since the station was last heard. After five, make a new DTLS connection. */
uint32_t bracket_unanswered(const bracket_device *device);

/* Has the device speak at once, so that the station learns of its new connection or address. */
void bracket_reconnected(bracket_device *device);

#ifdef __cplusplus
}
#endif

#endif
