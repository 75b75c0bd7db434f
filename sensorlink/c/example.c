/* A whole device for a POSIX system. It has no DTLS, so its station must be on this machine, with no credentials.
 *
 *     cc -o example example.c bracket_sensor.c -lm
 *     ./example PORT DEVICE VALUE
 *
 * Each of its points reads VALUE.
 */
#define _POSIX_C_SOURCE 200809L
#include <arpa/inet.h>
#include <poll.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/socket.h>
#include <time.h>

#include "bracket_sensor.h"

static int64_t now_ms(void) {
    struct timespec t;
    clock_gettime(CLOCK_MONOTONIC, &t);
    return (int64_t)t.tv_sec * 1000 + t.tv_nsec / 1000000;
}

static double measure(void *context, const char *point, int64_t *age_ms) {
    (void)point;
    (void)age_ms;
    return atof(context);
}

int main(int argc, char **argv) {
    static bracket_device device;
    static bracket_point points[4];
    static uint8_t datagram[BRACKET_MAX_BYTES];
    if (argc != 4) {
        fputs("usage: example PORT DEVICE VALUE\n", stderr);
        return 2;
    }
    bracket_config config = {.name = argv[2], .keep_alive_ms = 120000, .read = measure, .context = argv[3], .points = points, .room = 4};
    struct sockaddr_in station = {.sin_family = AF_INET, .sin_port = htons((uint16_t)atoi(argv[1])), .sin_addr = {htonl(INADDR_LOOPBACK)}};
    struct pollfd link = {.fd = socket(AF_INET, SOCK_DGRAM, 0), .events = POLLIN};
    FILE *noise = fopen("/dev/urandom", "rb");
    if (!noise || fread(&config.nonce, sizeof config.nonce, 1, noise) != 1 || !bracket_init(&device, &config) ||
        connect(link.fd, (struct sockaddr *)&station, sizeof station) != 0) {
        fputs("example: the device could not start\n", stderr);
        return 1;
    }
    for (;;) {
        for (size_t size; (size = bracket_next(&device, now_ms(), datagram)) > 0;) send(link.fd, datagram, size, 0);
        if (poll(&link, 1, (int)bracket_wake(&device, now_ms())) > 0) {
            ssize_t size = recv(link.fd, datagram, sizeof datagram, 0);
            if (size > 0) bracket_receive(&device, now_ms(), datagram, (size_t)size);
        }
    }
}
