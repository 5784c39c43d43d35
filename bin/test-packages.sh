# shellcheck shell=bash
# The programs that the tests run, as PROGRAM:DEBIAN_PACKAGE.
TEST_PROGRAMS=(
  mvn:maven
  git:git
  git-lfs:git-lfs
  ssh:openssh-client
  qemu-io:qemu-utils
  nbdcopy:libnbd-bin
  fio:fio
  rsync:rsync
  xz:xz-utils
  faketime:faketime
  e2fsck:e2fsprogs
  chromium:chromium
  chromedriver:chromium-driver
)

# Installs the missing programs, or prints the command that does if that needs a password.
install_test_packages() {
  local entry missing_packages=() privilege_command=()
  for entry in "${TEST_PROGRAMS[@]}"; do
    PATH="$PATH:/usr/sbin:/sbin" command -v "${entry%%:*}" >/dev/null || missing_packages+=("${entry#*:}")
  done
  ((${#missing_packages[@]} > 0)) || return 0
  ((EUID == 0)) || privilege_command=(sudo --non-interactive)
  if ! "${privilege_command[@]}" apt-get --version &>/dev/null; then
    echo "mover: the tests need more programs. On Debian or Ubuntu, run:" >&2
    echo "  sudo apt-get install ${missing_packages[*]}" >&2
    exit 1
  fi
  echo "mover: installing ${missing_packages[*]}" >&2
  "${privilege_command[@]}" apt-get update -qq
  "${privilege_command[@]}" env DEBIAN_FRONTEND=noninteractive \
    apt-get install -qq --yes --no-install-recommends "${missing_packages[@]}"
}
