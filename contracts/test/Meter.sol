// SPDX-License-Identifier: LGPL-3.0-only
pragma solidity ^0.8.27;

import {Keelhaul} from "@keelhaul/contracts/Keelhaul.sol";

/// @notice Runs only the verification of a receipt, and measures its gas, including the cold storage read of the
/// signer.
contract Meter {
    mapping(address => bool) private signers;

    constructor(address[] memory signers_) {
        for (uint256 i = 0; i < signers_.length; i++) {
            signers[signers_[i]] = true;
        }
    }

    function verify(Keelhaul.Receipt calldata receipt, uint256 chainId, bytes32 salt) external view returns (bytes32) {
        return Keelhaul.verify(receipt, Keelhaul.domainSeparator(chainId, salt), signers);
    }

    function measure(Keelhaul.Receipt calldata receipt, uint256 chainId, bytes32 salt) external view returns (uint256) {
        bytes32 domain = Keelhaul.domainSeparator(chainId, salt);
        uint256 before = gasleft();
        Keelhaul.verify(receipt, domain, signers);
        return before - gasleft();
    }
}
