# A release to procure

A utility must check where its software came from, and what is in it. At d92c87f0 there was only an unsigned deb. Built with `-buildvcs=false`, its program
called itself `(devel)`. Its `shed_load.py` failed with `No module named 'bracket'`. And it held the journal, which had grown to 522 files.

`packaging/build.sh` now stages one set of files, and makes every package from it. On four busy cores a release takes about 25 s. The deb, the RPM and the image are 24 MB each.

## Choices

| question | chosen | what lost, and why |
| --- | --- | --- |
| What is signed | One list of checksums. | A signature in each package needs GPG for two of them, and something else for the others. The cost is that `apt` and `rpm` check nothing themselves. |
| How | cosign with a key, and a bare signature. | cosign 3 by default asks public services for their addresses and publishes to a log. A bare signature can be checked with OpenSSL alone, on a closed network. Its `--tlog-upload=false` is deprecated, so CI holds cosign at 3.0. |
| The image | umoci, with a layer made by tar. | go-containerregistry would have needed a program of ours in a second module. tar can give the home folder to user 65532 without being root. |
| Authorities in the image | None. | Copying the builder's would ship whatever private ones that machine trusts. |
| The client in the deb and the RPM | `/usr/share/bracket/python`, with a link beside the example. | The folder for Python's packages has the minor version in its name on Red Hat. |
| The wheel's version | The release's. | With a fixed 1.0.0, pip would take each new wheel for the one already installed. |
| The bill of materials | Read from the built program. | Reading the source can also detect licences, but describes what would be built, and takes its version from git. So the bill has 39 components, and no licences. |
| Links to the journal | Turned into text when staged. | Removing them from the source would lose them for those who have the journal. |

## What was tried

- Under strace, in a namespace with no network, neither signing nor verifying called `connect`.
- `dpkg --root` and `rpm --root` installed into a folder, with the real `useradd` and a mock `systemctl`. Each program answered, `shed_load.py` ran, and removal left no file in `/usr/share`.
- The removal script knew only dpkg's word `remove`. rpm passes 0, so it would have left the services running. It now knows both.
- skopeo read the image, and umoci unpacked it. In a chroot, as user 65532, it started servers and a field, and answered. No container runtime was tried.
- The Arm deb's program printed its version under qemu.

One wrong guess: that leaving out the journal would shrink the deb. It saved 0.6 MB of 24.9, because the program is nearly all of it.
Builds are not reproducible bit for bit, since the packages hold the time at which they were made.
