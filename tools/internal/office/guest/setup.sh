#!/bin/bash
# Runs once inside the root file system: the user's documents, application settings, the desktop's unit.
set -eu
cd /home/user
cat /usr/share/common-licenses/{GPL-3,GFDL-1.3,Apache-2.0,MPL-2.0,LGPL-2.1} |
  awk -v RS= '{ gsub(/[ \n]+/, " "); print }' >report.txt
awk 'BEGIN { for (r = 1; r <= 2000; r++) { printf "item %d", r
  for (c = 0; c < 8; c++) printf ",%.2f", rand() * 1000; printf ",=SUM(B%d:I%d)\n", r, r } }' >sheet.csv
pages=$(paste -d'\n' <(ls /usr/share/doc/debian-handbook/html/en-US/sect.*.html | head -100) \
  <(ls /usr/share/doc/python3.11/html/library/*.html | head -100) | sed 's|.*|"file://&",|' | tr -d '\n')
sed "s|/\*PAGES\*/|$pages|" /opt/guest/heavy.html >heavy.html
mkdir -p .config/libreoffice/4/user
cat >.config/libreoffice/4/user/registrymodifications.xcu <<'X'
<?xml version="1.0" encoding="UTF-8"?>
<oor:items xmlns:oor="http://openoffice.org/2001/registry">
<item oor:path="/org.openoffice.Office.Common/Misc"><prop oor:name="ShowTipOfTheDay"><value>false</value></prop></item>
<item oor:path="/org.openoffice.Setup/Product"><prop oor:name="ooSetupLastVersion"><value>99.0</value></prop></item>
</oor:items>
X
mkdir -p .config/openbox
sed 's|<applications>|&<application type="normal"><maximized>yes</maximized></application>|' \
  /etc/xdg/openbox/rc.xml >.config/openbox/rc.xml
chown -R user: .
su user -c 'soffice --headless --convert-to odt report.txt && soffice --headless --convert-to ods sheet.csv'
cat >/etc/firefox-esr/recorder.js <<'X'
pref("browser.aboutwelcome.enabled", false);
pref("browser.preonboarding.enabled", false);
pref("termsofuse.bypassNotification", true);
pref("browser.shell.checkDefaultBrowser", false);
pref("datareporting.policy.dataSubmissionEnabled", false);
pref("browser.startup.homepage_override.mstone", "ignore");
pref("security.sandbox.warn_unprivileged_namespaces", false);
pref("media.autoplay.default", 0);
pref("security.fileuri.strict_origin_policy", false);
X
cat >/etc/systemd/system/desktop.service <<'X'
[Unit]
After=dbus.service
[Service]
User=user
LimitRTPRIO=1
ExecStart=/opt/guest/desktop.sh
StandardInput=tty
StandardOutput=tty
TTYPath=/dev/ttyS1
[Install]
WantedBy=multi-user.target
X
echo 'user ALL=(ALL) NOPASSWD: ALL' >/etc/sudoers.d/user
systemctl enable desktop.service
echo '/dev/vda2 / ext4 defaults 0 0' >/etc/fstab
echo desktop >/etc/hostname
echo '127.0.0.1 localhost desktop' >/etc/hosts
: >/etc/resolv.conf
: >/etc/apt/sources.list
