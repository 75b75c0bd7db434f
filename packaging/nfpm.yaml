# build.sh fills in the variables.
name: bracket
arch: ${ARCH}
version: ${VERSION}
version_schema: none
section: net
maintainer: Bracket maintainers <bracket@halden.example>
description: Bounded answers, on time, over sensors that are costly to contact
license: Apache-2.0
overrides:
  deb:
    depends: [passwd]
  rpm:
    depends: [/usr/sbin/useradd]
rpm:
  buildhost: localhost
contents:
  - src: ${STAGE}/bracket
    dst: /usr/bin/bracket
    expand: true
  - src: packaging/bracket@.service
    dst: /lib/systemd/system/bracket@.service
    packager: deb
  - src: packaging/bracket@.service
    dst: /usr/lib/systemd/system/bracket@.service
    packager: rpm
  - src: packaging/*.conf
    dst: /etc/bracket/
    type: config|noreplace
  - src: ${STAGE}/share
    dst: /usr/share/bracket
    type: tree
    expand: true
  - src: ${STAGE}/doc
    dst: /usr/share/doc/bracket
    type: tree
    expand: true
  # Python looks beside a script first, so the examples run with any Python, and nothing more installed.
  - src: ../../../../../bracket/python/bracket
    dst: /usr/share/doc/bracket/clients/python/examples/bracket
    type: symlink
scripts:
  postinstall: packaging/postinstall.sh
  preremove: packaging/preremove.sh
