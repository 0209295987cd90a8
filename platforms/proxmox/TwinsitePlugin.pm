package PVE::Storage::Custom::TwinsitePlugin;

# A preview of a storage plugin for Proxmox VE. Each guest's disks are one group, and QEMU reaches them
# through the Unix socket of a gateway that has the name of its Proxmox node.

use v5.36;

use HTTP::Tiny;
use JSON::PP;
use PVE::INotify;

use base qw(PVE::Storage::Plugin);

# These codes mean that the same request may succeed in a moment.
my %PASSING = map { $_ => 1 } qw(unreachable not-active busy);

# Proxmox asks once for each disk, in one process, and the first call acts on the whole group.
my %disks_done;

sub api { return 12 }
sub type { return 'twinsite' }

sub plugindata {
    return { content => [{ images => 1 }, { images => 1 }], 'sensitive-properties' => {} };
}

sub properties {
    my %descriptions = (
        'twinsite-api' => 'The https:// address of each manager, with commas between.',
        'twinsite-credential' => "The file of an operator's credential for the groups STORAGE-*.",
        'twinsite-socket' => "The gateway's Unix socket. The default is /run/twinsite/nbd.",
    );
    return { map { $_ => { type => 'string', description => $descriptions{$_} } } keys %descriptions };
}

sub options {
    my %optional = map { $_ => { optional => 1 } } qw(twinsite-socket nodes disable shared content bwlimit);
    return { 'twinsite-api' => {}, 'twinsite-credential' => {}, %optional };
}

# Returns the answer and no code, or the message and the code of an error.
sub send_request ($scfg, $url, $method, $path, $body) {
    my $pem = $scfg->{'twinsite-credential'};
    my $tls = { SSL_ca_file => $pem, SSL_cert_file => $pem, SSL_key_file => $pem };
    my @direct = (proxy => undef, http_proxy => undef, https_proxy => undef);
    my $http = HTTP::Tiny->new(timeout => $method eq 'GET' ? 5 : 120, verify_SSL => 1, SSL_options => $tls, @direct);
    my $request = $body ? { content => encode_json($body), headers => { 'content-type' => 'application/json' } } : {};
    my $reply = $http->request($method, "$url/v1/$path", $request);
    return ("no answer from the manager at $url: $reply->{content}", 'unreachable') if $reply->{status} == 599;
    my $answer = JSON::PP->new->utf8->allow_nonref->decode($reply->{content});
    return $reply->{success} ? ($answer, undef) : ($answer->{error}, $answer->{code} // 'internal');
}

# Asks the managers in turn. It dies on an error, unless its code is among those to ignore.
sub call ($scfg, $method, $path, $body = undef, @ignore) {
    my ($answer, $code);
    ROUND: for my $pause (0, 1, 2) {
        sleep $pause;
        for my $url (split /\s*,\s*/, $scfg->{'twinsite-api'}) {
            ($answer, $code) = send_request($scfg, $url, $method, $path, $body);
            last ROUND if !$code || !$PASSING{$code};
        }
    }
    return $answer if !$code;
    return if grep { $_ eq $code } @ignore;
    die "twinsite: $answer\n";
}

sub parse_volname ($class, $volname) {
    my ($name, $vmid) = $volname =~ /\A(vm-([0-9]+)-[A-Za-z0-9_.-]+)\z/
        or die "'$volname' is not the name of a twinsite disk, which is vm-VMID-NAME\n";
    return ('images', $name, $vmid, undef, undef, undef, 'raw');
}

sub volume_of ($class, $storeid, $volname) { return "$storeid-" . ($class->parse_volname($volname))[1] }
sub group_of ($class, $storeid, $volname) { return "$storeid-" . ($class->parse_volname($volname))[2] }

sub checked_snapshot ($snap) {
    return $snap =~ /\A(\w[\w-]*)\z/a ? $1 : die "'$snap' is not the name of a snapshot\n";
}

sub nbd_of ($class, $scfg, $storeid, $volname, $snap) {
    my $export = $class->volume_of($storeid, $volname) . ($snap ? '@' . checked_snapshot($snap) : '');
    return ($export, $scfg->{'twinsite-socket'} // '/run/twinsite/nbd');
}

sub path ($class, $scfg, $volname, $storeid, $snap = undef, @) {
    my $path = sprintf 'nbd+unix:///%s?socket=%s', $class->nbd_of($scfg, $storeid, $volname, $snap);
    return wantarray ? ($path, ($class->parse_volname($volname))[2], 'images') : $path;
}

sub qemu_blockdev_options ($class, $scfg, $storeid, $volname, $machine = undef, $options = undef, @) {
    my ($export, $socket) = $class->nbd_of($scfg, $storeid, $volname, $options->{'snapshot-name'});
    return { driver => 'nbd', export => $export, server => { type => 'unix', path => $socket }, 'reconnect-delay' => 60 };
}

sub alloc_image ($class, $storeid, $scfg, $vmid, $format, $name, $kib) {
    die "twinsite has only raw disks\n" if $format ne 'raw';
    $name //= $class->find_free_diskname($storeid, $scfg, $vmid, $format);
    die "the name of a disk of guest $vmid begins with vm-$vmid-\n" if ($class->parse_volname($name))[2] ne $vmid;
    my $group = $class->group_of($storeid, $name);
    call($scfg, POST => 'groups?exist_ok=true', { name => $group, delete_when_empty => JSON::PP::true }, 'exists');
    # A disk that exists already is not this caller's, so this is not repeatable.
    call($scfg, POST => 'volumes', { name => $class->volume_of($storeid, $name), group => $group, size_bytes => $kib * 1024 });
    return $name;
}

sub free_image ($class, $storeid, $scfg, $volname, @) {
    my $group = $class->group_of($storeid, $volname);
    call($scfg, DELETE => 'volumes/' . $class->volume_of($storeid, $volname) . '?force=true', undef, 'no-such-volume');
    # The next guest with this id must not find the snapshots of this one.
    return if (call($scfg, GET => "volumes?group=$group", undef, 'no-such-group') // [1])->@*;
    for my $snapshot (call($scfg, GET => "snapshots?group=$group")->@*) {
        call($scfg, DELETE => "groups/$group/snapshots/$snapshot->{name}", undef, 'no-such-snapshot', 'locked');
    }
    return;
}

sub list_images ($class, $storeid, $scfg, $vmid = undef, $volids = undef, @) {
    my $query = defined $vmid && !$volids ? "?group=$storeid-" . int $vmid : '';
    my @images;
    for my $volume ((call($scfg, GET => "volumes$query", undef, 'no-such-group') // [])->@*) {
        my ($name, $owner) = $volume->{name} =~ /\A\Q$storeid\E-(vm-([0-9]+)-[A-Za-z0-9_.-]+)\z/ or next;
        next if $volids && !grep { $_ eq "$storeid:$name" } @$volids;
        push @images, { volid => "$storeid:$name", vmid => $owner, format => 'raw', size => $volume->{size_bytes}, used => $volume->{used_bytes} // 0 };
    }
    return \@images;
}

sub volume_size_info ($class, $scfg, $storeid, $volname, @) {
    my $volume = call($scfg, GET => 'volumes/' . $class->volume_of($storeid, $volname));
    my ($size) = $volume->{size_bytes} =~ /\A([0-9]+)\z/;
    return wantarray ? ($size + 0, 'raw', $volume->{used_bytes} // 0, undef) : $size + 0;
}

sub volume_resize ($class, $scfg, $storeid, $volname, $size, $running = undef, $snap = undef, @) {
    die "a snapshot cannot be resized\n" if $snap;
    die "stop the guest first, since QEMU cannot resize a disk that it reaches by NBD\n" if $running;
    call($scfg, POST => 'volumes/' . $class->volume_of($storeid, $volname) . '/grow', { size_bytes => $size + 0 });
    return;
}

sub status ($class, $storeid, $scfg, @) {
    my ($usable, $free) = call($scfg, GET => 'room')->@{qw(usable_bytes free_bytes)};
    return ($usable, $free, $usable - $free, 1);
}

# A guest whose disks are attached here already starts without a manager.
sub activate_volume ($class, $storeid, $scfg, $volname, @) {
    my $path = 'volumes/' . $class->volume_of($storeid, $volname) . '/hosts/' . PVE::INotify::nodename();
    call($scfg, POST => $path, undef, 'unreachable', 'not-active', 'unavailable')
        or warn "twinsite: $volname could not be attached now, and works only if it was before\n";
    return 1;
}

# The volume's own log fences a guest that has been replaced, so attachments can stay.
sub deactivate_volume { return 1 }
sub activate_storage { return 1 }
sub deactivate_storage { return 1 }

# Acts unless this process has just done so for another disk of the guest. A disk that comes again begins a new round.
sub once_for_group ($class, $storeid, $volname, $what, $act) {
    my $group = $class->group_of($storeid, $volname);
    my $round = $disks_done{$group};
    if (!$round || $round->{what} ne $what || $round->{disks}{$volname}) {
        delete $disks_done{$group};
        $act->($group);
        $round = $disks_done{$group} = { what => $what };
    }
    $round->{disks}{$volname} = 1;
    return;
}

sub volume_snapshot ($class, $scfg, $storeid, $volname, $snap) {
    my $take = sub ($group) { call($scfg, POST => "groups/$group/snapshots", { name => checked_snapshot($snap) }) };
    return $class->once_for_group($storeid, $volname, "take $snap", $take);
}

sub volume_snapshot_rollback ($class, $scfg, $storeid, $volname, $snap) {
    my $roll_back = sub ($group) { call($scfg, POST => "groups/$group/rollback", { snapshot => checked_snapshot($snap) }) };
    return $class->once_for_group($storeid, $volname, "return to $snap", $roll_back);
}

sub volume_snapshot_delete ($class, $scfg, $storeid, $volname, $snap, @) {
    my $delete = sub ($group) {
        call($scfg, DELETE => "groups/$group/snapshots/" . checked_snapshot($snap), undef, 'no-such-snapshot');
    };
    return $class->once_for_group($storeid, $volname, "delete $snap", $delete);
}

sub volume_has_feature ($class, $scfg, $feature, @) {
    return scalar grep { $_ eq $feature } qw(snapshot copy sparseinit);
}

sub create_base { die "twinsite has no linked clones; make full ones\n" }
sub clone_image { die "twinsite has no linked clones; make full ones\n" }

1;
