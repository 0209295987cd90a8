# Makes the plugin's calls on a lab, as Proxmox would. Proxmox itself is replaced by the stubs below.
#
#   perl plugin.t API CREDENTIAL SOCKET GATEWAY

use v5.36;

use FindBin;
use Test::More;

my ($api, $credential, $socket, $gateway) = @ARGV;

package PVE::INotify {
    sub nodename { return $gateway }
}

package PVE::Storage::Plugin {
    sub find_free_diskname ($class, $storeid, $scfg, $vmid, @) {
        return "vm-$vmid-disk-" . $class->list_images($storeid, $scfg, $vmid)->@*;
    }
}

local $INC{'PVE/INotify.pm'} = __FILE__;
do "$FindBin::Bin/../TwinsitePlugin.pm" or BAIL_OUT($@);

my $plugin = 'PVE::Storage::Custom::TwinsitePlugin';
my $scfg = { 'twinsite-api' => "https://127.0.0.1:1,$api", 'twinsite-credential' => $credential, 'twinsite-socket' => $socket };

sub io ($disk, $command, $snap = undef) {
    my $options = $plugin->qemu_blockdev_options($scfg, 'pve', $disk, undef, { 'snapshot-name' => $snap });
    return system('qemu-io', ($snap ? '-r' : ()), '-c', $command, 'json:' . JSON::PP::encode_json($options)) == 0;
}

sub error_of ($act) { return eval { $act->(); 'none' } // $@ }
sub listed (@filter) { return [map { $_->{volid} } $plugin->list_images('pve', $scfg, @filter)->@*] }

my @disks = map { $plugin->alloc_image('pve', $scfg, 100, 'raw', undef, 1024) } 0, 1;
$plugin->alloc_image('pve', $scfg, 101, 'raw', 'vm-101-cloudinit', 4);
is_deeply(listed(100), ['pve:vm-100-disk-0', 'pve:vm-100-disk-1']);
is_deeply(listed(undef, ['pve:vm-101-cloudinit']), ['pve:vm-101-cloudinit']);
is_deeply(listed(102), []);
like(error_of(sub { $plugin->alloc_image('pve', $scfg, 100, 'raw', $disks[0], 1024) }), qr/already exists/);
like(error_of(sub { $plugin->alloc_image('pve', $scfg, 100, 'qcow2', undef, 1024) }), qr/only raw/);
like(error_of(sub { $plugin->alloc_image('other', $scfg, 100, 'raw', 'vm-100-a', 1024) }), qr/limited to the groups/);
like(error_of(sub { $plugin->free_image('pve', $scfg, 'vm-100-a/../b') }), qr/is not the name/);
my ($total, $free, $used) = $plugin->status('pve', $scfg);
ok($free > 0 && $total == $free + $used);

$plugin->activate_volume('pve', $scfg, $_) for @disks;
ok(io($_, 'write -P 1 0 64k')) for @disks;
$plugin->volume_snapshot($scfg, 'pve', $_, 'good') for @disks;
like(error_of(sub { $plugin->volume_snapshot($scfg, 'pve', $disks[0], 'good') }), qr/already has a snapshot/);
for my $pattern (2, 3) {
    ok(io($_, "write -P $pattern 0 64k")) for @disks;
    ok(io($disks[1], 'read -P 1 0 64k', 'good'));
    $plugin->volume_snapshot_rollback($scfg, 'pve', $_, 'good') for @disks;
    ok(io($_, 'read -P 1 0 64k')) for @disks;
}
$plugin->volume_snapshot_delete($scfg, 'pve', $_, 'good') for @disks;
ok(!io($disks[0], 'read 0 64k', 'good'));

like(error_of(sub { $plugin->volume_resize($scfg, 'pve', $disks[0], 2 << 20, 1) }), qr/stop the guest/);
$plugin->volume_resize($scfg, 'pve', $disks[0], 2 << 20, 0);
is(scalar $plugin->volume_size_info($scfg, 'pve', $disks[0]), 2 << 20);
is(system('qemu-io', '-f', 'raw', '-c', 'read -P 0 1M 1M', scalar $plugin->path($scfg, $disks[0], 'pve')), 0);

# The next guest with that id has empty disks, and can use the same names for its snapshots.
$plugin->volume_snapshot($scfg, 'pve', $_, 'left') for @disks;
$plugin->free_image('pve', $scfg, $_) for @disks, $disks[0];
is_deeply(listed(), ['pve:vm-101-cloudinit']);
my $next = $plugin->alloc_image('pve', $scfg, 100, 'raw', undef, 1024);
$plugin->volume_snapshot($scfg, 'pve', $next, 'left');
ok(io($next, 'read -P 0 0 64k', 'left'));

done_testing();
