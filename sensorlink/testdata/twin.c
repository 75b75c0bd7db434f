/* Plays a script against the C device. Each line has a time, the bits of a value, its age, and a datagram after an x. */
#include <inttypes.h>
#include <stdio.h>
#include <string.h>

#include "../c/bracket_sensor.h"

static uint64_t bits;
static int64_t age;

static double measure(void *context, const char *point, int64_t *age_ms) {
    double value;
    (void)context;
    (void)point;
    memcpy(&value, &bits, sizeof value);
    *age_ms = age;
    return value;
}

int main(void) {
    static bracket_device device;
    static bracket_point points[BRACKET_MAX_POINTS];
    static uint8_t in[4096], out[BRACKET_MAX_BYTES];
    static char text[8192];
    bracket_config config = {.name = "twin", .keep_alive_ms = 5000, .nonce = 7, .read = measure, .points = points, .room = BRACKET_MAX_POINTS};
    if (!bracket_init(&device, &config)) return 1;
    for (int64_t now; scanf("%" SCNd64 " %" SCNu64 " %" SCNd64 " %8191s", &now, &bits, &age, text) == 4;) {
        size_t size = 0;
        while (sscanf(text + 1 + 2 * size, "%2" SCNx8, &in[size]) == 1) size++;
        bracket_receive(&device, now, in, size);
        while ((size = bracket_next(&device, now, out)) > 0) {
            for (size_t i = 0; i < size; i++) printf("%02x", out[i]);
            printf(" ");
        }
        printf("%" PRId64 " %" PRIu32 "\n", bracket_wake(&device, now), bracket_unanswered(&device));
    }
    return 0;
}
