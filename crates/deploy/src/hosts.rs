//! Spreads a network over a list of machines.

use std::{fs, net::Ipv4Addr, os::unix::fs::PermissionsExt, path::Path};

use anyhow::{Context, ensure};
use tallyhouse_primitives::NodeId;

use crate::bundle::{NetworkOptions, Placement, write_bundle, write_prover_key};

const CONTROL_SCRIPT: &str = include_str!("control.sh");

/// Writes a bundle for the machines in `host_list`, one name or IPv4 address per line, with
/// `hosts/HOST` (the ids of that machine's nodes) and `control.sh`.
pub fn write_deployment(
    directory: &Path,
    options: &NetworkOptions,
    host_list: &str,
    base_port: u16,
) -> anyhow::Result<()> {
    let hosts = parse_host_list(host_list)?;
    let placements = place_nodes(&options.list_nodes()?, &hosts, base_port)?;
    let prover_key = write_prover_key(directory, options.geometry)?;
    write_bundle(directory, options, &prover_key, &placements)?;
    fs::create_dir(directory.join("hosts"))?;
    for host in hosts {
        let nodes = placements.iter().filter(|placement| placement.host == host);
        let lines = String::from_iter(nodes.map(|placement| format!("{}\n", placement.node)));
        fs::write(directory.join("hosts").join(host), lines)?;
    }
    let script_path = directory.join("control.sh");
    fs::write(&script_path, CONTROL_SCRIPT)?;
    Ok(fs::set_permissions(
        script_path,
        fs::Permissions::from_mode(0o755),
    )?)
}

fn parse_host_list(text: &str) -> anyhow::Result<Vec<&str>> {
    let mut hosts = Vec::new();
    let lines = text.lines().map(str::trim);
    for host in lines.filter(|line| !line.is_empty() && !line.starts_with('#')) {
        let is_valid = host.starts_with(|first: char| first.is_ascii_alphanumeric())
            && host
                .bytes()
                .all(|byte| byte.is_ascii_alphanumeric() || b".-".contains(&byte));
        ensure!(
            is_valid,
            "host is \"{host}\", expected a host name or an IPv4 address"
        );
        ensure!(!hosts.contains(&host), "host {host} is listed twice");
        hosts.push(host);
    }
    ensure!(!hosts.is_empty(), "the host list is empty");
    Ok(hosts)
}

/// Gives each host an equal run of consecutive nodes, so that a failed machine affects few clusters.
fn place_nodes(nodes: &[NodeId], hosts: &[&str], base_port: u16) -> anyhow::Result<Vec<Placement>> {
    ensure!(base_port > 0, "the base port is 0, expected at least 1");
    let mut next_ports = vec![base_port; hosts.len()];
    let place_node = |(index, node): (usize, &NodeId)| {
        let host_index = index * hosts.len() / nodes.len();
        let (host, port) = (hosts[host_index], next_ports[host_index]);
        let overflow = || format!("the ports of host {host} exceed 65535; lower the base port");
        next_ports[host_index] = port.checked_add(3).with_context(overflow)?;
        Ok(Placement {
            node: *node,
            host: host.to_owned(),
            listen_ip: Ipv4Addr::UNSPECIFIED.into(),
            ports: [port, port + 1, port + 2],
        })
    };
    nodes.iter().enumerate().map(place_node).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn hosts_get_whole_clusters_and_distinct_ports() {
        let hosts = parse_host_list("# two machines\nalpha\n\n beta.example \n").unwrap();
        let nodes = NetworkOptions::default().list_nodes().unwrap();
        let placements = place_nodes(&nodes, &hosts, 7000).unwrap();
        let actual = placements
            .iter()
            .map(|placement| (&*placement.host, placement.ports[0]));
        let expected = hosts
            .iter()
            .flat_map(|host| [7000, 7003, 7006, 7009].map(|port| (*host, port)));
        assert_eq!(Vec::from_iter(actual), Vec::from_iter(expected));
        assert!(place_nodes(&nodes, &hosts, 65_530).is_err());
    }

    #[test]
    fn malformed_host_lists_are_refused() {
        for text in ["", "a\na", "../a", "a b", "a:1"] {
            assert!(parse_host_list(text).is_err(), "{text:?}");
        }
    }
}
