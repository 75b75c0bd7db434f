# `make deb` fills in the variables.
name: bracket
arch: ${ARCH}
version: ${VERSION}
version_schema: none
section: net
maintainer: Bracket maintainers <bracket@halden.example>
description: Bounded answers, on time, over sensors that are costly to contact
license: Apache-2.0
depends:
  - passwd
contents:
  - src: ${OUT}/bracket
    dst: /usr/bin/bracket
    expand: true
  - src: packaging/bracket@.service
    dst: /lib/systemd/system/bracket@.service
  - src: packaging/*.conf
    dst: /etc/bracket/
    type: config|noreplace
  - src: packaging/alerts.yml
    dst: /usr/share/bracket/alerts.yml
  - src: packaging/dashboard.json
    dst: /usr/share/bracket/dashboard.json
  - src: LICENSE
    dst: /usr/share/doc/bracket/copyright
  - src: docs/*.md
    dst: /usr/share/doc/bracket/
  - src: docs/console.png
    dst: /usr/share/doc/bracket/console.png
scripts:
  postinstall: packaging/postinstall.sh
  preremove: packaging/preremove.sh
