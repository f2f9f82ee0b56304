// SPDX-License-Identifier: LGPL-3.0-only
pragma solidity ^0.8.27;

import {Keelhaul} from "@keelhaul/contracts/Keelhaul.sol";

/// @notice Lets anyone relay a network's changes of keys.
contract Follower {
    Keelhaul.Keys public keys;
    bytes32 private immutable domain;

    constructor(uint256 chainId, bytes32 salt, address operator, uint64 changes) {
        domain = Keelhaul.domainSeparator(chainId, salt);
        keys.operator = operator;
        keys.changes = changes;
    }

    function follow(Keelhaul.KeyChange calldata change) external {
        Keelhaul.follow(keys, domain, change);
    }

    function isSigner(address account) external view returns (bool) {
        return keys.signers[account];
    }
}
