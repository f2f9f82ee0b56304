// SPDX-License-Identifier: LGPL-3.0-only
pragma solidity ^0.8.24;

import {Keelhaul} from "@keelhaul/contracts/Keelhaul.sol";

/// @notice Accepts each promised deposit once, before it has landed.
contract Bridge {
    using Keelhaul for Keelhaul.Receipt;

    bytes32 private immutable domain;
    mapping(address => bool) private signers; // A real bridge lets its owner follow a rotation of keys.
    mapping(bytes32 txHash => bool) public accepted;

    error AlreadyAccepted();

    constructor(uint256 settlementChainId, bytes32 salt, address[] memory known) {
        domain = Keelhaul.domainSeparator(settlementChainId, salt);
        for (uint256 i = 0; i < known.length; i++) {
            signers[known[i]] = true;
        }
    }

    function accept(Keelhaul.Receipt calldata receipt) external returns (bytes32 promiseHash) {
        promiseHash = receipt.verify(domain, signers);
        bytes32 deposit = receipt.statement.legs[0].txHash;
        if (accepted[deposit]) revert AlreadyAccepted();
        accepted[deposit] = true;
    }
}
