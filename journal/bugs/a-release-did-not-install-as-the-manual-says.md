# A release could not be made or installed as the manual says

**Found by** the check of users' reports.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| If the group `bracket` existed, the packages made no user. | `useradd --user-group` refuses a group that exists. | The script makes the group first, if it is missing. | `TestInstallMakesTheUserWhetherOrNotItsGroupExists` |
| Podman loaded the image as `localhost/1.4.0:latest`. | Its only name was its version. | It is `localhost/bracket:VERSION`. We checked the index, and did not run Podman again. | `TestRelease` |
| `make release` failed with `invalid command 'bdist_wheel'`. | Before 70.1, setuptools needs the package `wheel`. | The manual lists it. Fetching it would put the network into making a release. | None, since only the manual changed. |
